# N55: In a split, IEC 104 gives half of a pool's power with good quality

Found by: a tester of the verdicts.

**Showed.** 120 homes with a baseline of 2 kW each were split into two shards. For about 35 s, point 103 fell from 236 to 116 kW, and point 102 with it, both with good quality.

**Cause.** `PoolPlanner.figures` sums only the logs that steer. Units between two logs are in no count, so `Image` sees 60 of 60 units answer.

The status and the series each had a mend of their own, and IEC 104 had none.

**Fix.** Each replica gives the figures one `Quality` as it takes them. The status, the series, the metrics, IEC 104 and the dashboard all show that.
A follower remembers as the leader does, so a failover no longer forgets units that have just left.

A tester of the fix found that a coordinator which had restarted while a shard was down left that shard out: 12 of 12 units, and `good`. Such a shard's power now counts as unread (`UnheardShardTest`).

**Cost.** Point 101 is also *not topical* in a split, for 13 s after a unit has left, and while silent units hold over a band.

**Tests.** `MeterSumQualityTest`, `SessionTest`, and `PageTest.aDeliveryThatMayLackPowerIsMarked`.
