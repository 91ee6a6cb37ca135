# M304: A statement from a backup cannot finish a day after which the pool rested (open)

Found by: a tester.

**Shows.** A pool's last target is at 19:00, and a backup is taken the next morning. `statement --archive` calls the day unfinished, and `pay` refuses it, until the pool has worked again. A node's statement of the same record is finished.

**Cause.** `RecordSource.Folder` takes the last revision for the end of what the record knows. A backup does not note when it sealed the pool.

**Not mended yet.** The list of a backup needs that time, and so a new format. Its `savedUs` will not do, since it is read after the copying, and also moves when a pool's record fails.

**Test.** `CorrectionAfterARestoreTest.aBackupFinishesADayAfterWhichThePoolRested`, marked.
