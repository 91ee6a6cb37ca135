/** The commands of analysts and auditors. */
package tidewell.settlement.cli;
