/** Keeps a log's planners ready, and aimed at the target in force. */
package tidewell.dispatch.planning;
