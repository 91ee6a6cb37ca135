/** Turns each tier's move into setpoints for its units. */
package tidewell.planner.split;
