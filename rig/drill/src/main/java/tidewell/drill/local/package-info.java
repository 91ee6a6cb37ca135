/** Nodes and simulators as processes on this machine, and the faults that can be done to them. */
package tidewell.drill.local;
