/** Finds out whether a site can be steered, and how well: {@code tidewell agent --probe}. */
package tidewell.modbus.probe;
