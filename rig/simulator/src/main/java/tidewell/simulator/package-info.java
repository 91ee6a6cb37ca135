/** Battery physics, links and faults, around the agent. */
package tidewell.simulator;
