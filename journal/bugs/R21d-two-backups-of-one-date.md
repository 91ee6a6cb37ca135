# R21d: Two backups of 0.4.0 with the same record were taken for one

Found by: a tester of the fix of [R21](R21-two-backups-in-one-restore.md).

**Showed.** On a real node. The pool had rested between the two, so the second restore was taken, without its sale, suspension and settings.

**Cause.** Such a backup is dated by its last segment.

**Fix.** The catalog keeps a hash of the backup's fleet too. Of two that differ and bear the same time, the second is refused.

**Test.** `RestoreOfTheWrongBackupTest.andSoIsOneOfAnEarlierRelease...`.

**Cost.** The older of two such backups is refused after the newer too.
