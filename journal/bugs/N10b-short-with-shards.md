# N10b: False `short` from units that no shard counted

Found by: a developer, while fixing or checking related bugs.

**Showed.** In the seeds of `MarketWorld`, reached targets were `short` by up to half the pool, just after a shard's leader had restarted, and while units moved to a new shard.

**Cause.** "Beyond all units" trusted the shards' sums. A new leader counts only the units that it has heard, and units that are being handed over are in no sum.

**Fix.** Both count as a break of the coordinator's own: it says `unconfirmed` for the next 15 s. [N10j](N10j-no-short-after-a-shards-failover.md) narrows the first to a leader that has had a break.

**Test.** The last two of `NoShortIsFalseTest`.

**Cost.** A true shortfall is `unconfirmed` for most of a split, and for as long as a shard has not been heard since the coordinator started.
