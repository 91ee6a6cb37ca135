# R6: One lost or splitting pool stopped all backups, and came back empty

Found by: the outside review of 0.4.0.

**How it showed.** No pool was saved. The lost pool was ready, answered 200 with no rows, and accepted epoch 1 again.

**Cause.** Both commands stopped at their first failure. Nothing outside a log said that it had a record.

**Fix.** The catalog notes each log that reports an epoch, in `PoolSettings.recorded_logs`. A blank log with that mark is lost (`LostRecord`). A restore sets the mark itself, so no target can come before the record. Both commands do each pool on its own. `restore --give-up` restores a lost log from nothing.

**Test.** `BackupTest`, the tests of lost and damaged pools, and `WholeBackupTest.withoutTheCatalogTheRecordAndTheRosterAreSaved`.

**Cost.** The mark comes within a second of a log's first epoch, and only while the catalog has a majority. Without the catalog, a pool in the middle of a split is saved only if its record names no unit that the backup lacks.

A shard that is restored alone had a fault of its own: [R6b](R6b-shard-restored-alone.md).
