# S311: In shards, slow units took none of a schedule that stood alone

Found by: a tester.

**Showed.** A pool with three shards gave 60 of a scheduled 150 kW for two minutes. With one log its slow units carried all of it after 30 s.

**Cause.** `Aim.share` dropped the flag that says that the schedule stands alone, so a shard took it for a target with a deadline of 4 s.

**Fix.** A share keeps the flag.

**Test.** `MixedPoolsTest.inShardsTooSlowUnitsTakeAScheduleThatStandsAlone`.

**Cost.** Under a schedule alone a shard now has the band of its share, and not that of zero. The shards' bands add up to the pool's, as under a target.
