# M3f: In a pool's first split, a unit that is told its former slot loses records (open)

Found by: a tester of the fix of M3d, by reading.

**Shows.** In a test that holds a split half way, under a standing target. The pool's own log retires a unit, which returns in a shard that already steers. It then reports in its former slot. Four records get a receipt, and are never stored.

**Cause.** As in [M3e](M3e-two-slots-under-a-target-of-zero.md), no new epoch begins. The coordinator hears of retirements from its shards, and does not look at those of its own log.

**Tried.** Beginning one when its own log retires a unit whose heir still waits. The test then passes. The change is not in this release, as the other tests of shards were not all run with it.

**Test.** `RecordsOfAFormerSlotTest.norWhileThePoolsOwnLogHasItInASplit`, marked.
