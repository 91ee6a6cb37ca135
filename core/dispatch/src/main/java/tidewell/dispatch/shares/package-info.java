/** A pool that is made of shards, as its own replicas see it: sums come in, and shares go out. No unit is known here. */
package tidewell.dispatch.shares;
