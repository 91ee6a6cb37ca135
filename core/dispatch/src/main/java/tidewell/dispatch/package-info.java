/** One replica of a pool's or a shard's log: its state, its leader, its verdicts and its links to units. */
package tidewell.dispatch;
