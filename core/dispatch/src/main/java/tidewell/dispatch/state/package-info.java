/** What all replicas of a log agree on, which only its committed entries change. */
package tidewell.dispatch.state;
