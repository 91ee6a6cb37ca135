# M3f: In a pool's first split, a unit that is told its former slot lost records

Found by: a tester of the fix of M3d, by reading.

**Showed.** In a test that holds a split half way, under a standing target. The pool's own log retires a unit, which returns in a shard that already steers. It then reports in its former slot. Four records get a receipt, and are never stored.

**Cause.** As in [M3e](M3e-two-slots-under-a-target-of-zero.md), no new epoch began. The coordinator hears of retirements from its shards, and did not look at those of its own log.

**Fix.** Beginning one when its own log retires a unit, or hands one over, while a shard steers. The first fix left handovers out, and so lost the records of a unit that was retired during its handover.

**Test.** `RecordsOfAFormerSlotTest.norWhileThePoolsOwnLogHasItInASplit` and `norIfItIsRetiredAsItIsHandedOver`.

**Cost.** One more `carried_on` epoch at such a retirement or handover, under a standing target.
