/** The tidewell command. */
package tidewell.cli;
