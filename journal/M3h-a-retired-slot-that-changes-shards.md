# M3h: A retired slot that has changed shards takes a later slot's records (open)

Found by: a tester of the fix of M3d, by reading.

**Shows.** In a test that holds a split half way. A unit returns in a shard that already steers, and falls silent with records. An heir takes its retired slot over, and the unit then reports there.
Five of the new slot's records are stored under both slots. None is lost.

**Cause, by reading.** An heir knows nothing of commands up to its `after_epoch`, so M3d's guard lets those records through to the parent. The parent knows the slot's last stamp, but `RecordRouter.store` does not ask.

**No fix was tried.** That path also carries the rightful records of a former slot, which a guard must not stop.

**Test.** `RecordsOfAFormerSlotTest.norOnceAnHeirHasTakenItOver`, marked.
