# M304: A statement from a backup cannot finish a day after which the pool rested

Found by: a tester.

**Shows.** A pool's last target is at 19:00, and a backup is taken the next morning. `statement --archive` calls the day unfinished, and `pay` refuses it, until the pool has worked again. A node's statement of the same record is finished.

**Cause.** `RecordSource.Folder` takes the last revision for the end of what the record knows. A backup does not note when it sealed the pool.

**Fix.** The backup's list has `complete_us` for each pool: the node's time when it gave the fleet, less all that the command had waited since before the seals. It moves only once the pool's record has been copied. `saved_us` would not do, since it is read after the copying, and also moves when a pool's record fails. A backup that got no answer from the catalog keeps the earlier time. The test's stand-in for a node had a clock that stood still, and now has the replicas'.

**Test.** `CorrectionAfterARestoreTest.aBackupFinishesADayAfterWhichThePoolRested`.
