/** Planner trials in virtual time, and micro-benchmarks. */
package tidewell.lab;
