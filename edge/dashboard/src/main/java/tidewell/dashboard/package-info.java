/** The control room page that every node serves. */
package tidewell.dashboard;
