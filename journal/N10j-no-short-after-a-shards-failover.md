# N10j: No `short` for 15 s after a shard's failover (open)

**Showed.** In an audit with three shards, every unit was derated as the coordinator's node was killed. For 12 s the warnings were `unconfirmed`, though on time and within 4% of the lack of 234 kW. The aim is `short` within 4 s.

**Cause.** A shard's group lost its leader too. For 15 s after that the coordinator [says no `short`](N10b-short-with-shards.md), since a shard's new leader may take sound units for lost.

**Test.** `StaysUsefulTest.soIsOneOfShardsWhoseCoordinatorDiesWithTheDerate` is expected to fail. `untilThenItIsUnconfirmed` checks the warning.

**Not tried.** A shard could say in its sums that its leader has heard all units without a break. The coordinator would then need no wait.
