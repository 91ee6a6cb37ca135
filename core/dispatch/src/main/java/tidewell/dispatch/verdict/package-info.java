/** Decides what the operator is told of each target: that it is accepted, and then whether it was met. */
package tidewell.dispatch.verdict;
