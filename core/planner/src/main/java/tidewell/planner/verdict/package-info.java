/** Judges targets and the corridor by the proof and the estimate. */
package tidewell.planner.verdict;
