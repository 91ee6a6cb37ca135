/**
 * A durable Raft log with the restart rule. {@code RaftLog} wires the packages below together, and is what a node
 * calls.
 */
package tidewell.replication;
