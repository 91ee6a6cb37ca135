/** Runs real nodes, simulators and an operator through a scenario. */
package tidewell.drill;
