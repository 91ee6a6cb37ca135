/**
 * One replica of a pool's or a shard's log. {@code PoolReplica} wires the packages below together, and is what a
 * node calls.
 */
package tidewell.dispatch;
