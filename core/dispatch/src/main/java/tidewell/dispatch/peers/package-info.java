/** A replica's way to the other replicas of its log, and to the other logs of its pool. */
package tidewell.dispatch.peers;
