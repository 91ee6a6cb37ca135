/**
 * Finds out which nodes and replicas are alive, with one heartbeat for all of a node's logs, and times Raft's
 * timeouts.
 */
package tidewell.replication.liveness;
