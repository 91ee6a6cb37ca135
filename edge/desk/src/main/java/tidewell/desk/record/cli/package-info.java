/** The commands of analysts and auditors. */
package tidewell.desk.record.cli;
