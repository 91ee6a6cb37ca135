# M3e: Under a standing target of zero, a unit that is told its former slot loses records (open)

Found by: a tester of the fix of M3d, by reading.

**Shows.** In a test with two shards. A unit is retired and enrolled again in the other shard, under one target of zero. It then reports in its former slot. The record of its first new command gets a receipt, and is never stored.

**Cause.** Shards number an epoch's revisions apart, so M3d begins a new epoch at a retirement. It does not under a target of zero (`Coordinator.revise`), though units get idle checks and trial loads.
The new slot's stamps can then be lower than those that the former slot has stored.

**Tried.** Beginning that epoch under a target of zero too, until it runs out. The test then passes. The change is not in this release, as the other tests of shards were not all run with it.

**Test.** `RecordsOfAFormerSlotTest.norUnderOneOfZero`, marked. Its twin with a target of 3 kW passes.
