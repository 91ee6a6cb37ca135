/** A durable Raft log with the restart rule. */
package tidewell.replication;
