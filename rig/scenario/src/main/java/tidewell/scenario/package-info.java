/** Scenario files, and the generator of fleets and targets. */
package tidewell.scenario;
