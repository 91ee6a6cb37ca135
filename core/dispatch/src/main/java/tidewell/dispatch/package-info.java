/** Coordinator, shard and the pool's replicated state. */
package tidewell.dispatch;
