# N10j: No `short` for 15 s after a shard's failover

Found by: the audit, with three shards.

**Showed.** Every unit was derated as the coordinator's node was killed. For 12 s the warnings were `unconfirmed`, though on time and within 4% of the lack of 234 kW. The aim is `short` within 4 s.

**Cause.** A shard's group lost its leader too. For 15 s after that the coordinator [said no `short`](N10b-short-with-shards.md), since a shard's new leader may take sound units for lost. But one that was a follower all along has heard them.

**Fix.** Every replica notes its own last break (`Breaks`), and a shard's leader says in its news how long ago that was. The coordinator counts from then, as it does for itself.
So a leader that stood still or was cut off, and kept its place, now counts too. For a leader of 0.4.0, which does not say, it counts from the change.

**Tests.** `StaysUsefulTest.soIsOneOfShardsWhoseCoordinatorDiesWithTheDerate`. `NoShortIsFalseTest` has the leader that has just started.

**Cost.** A true shortfall is `unconfirmed` for 15 s after a shard's leader has stood still for 0.8 s.
