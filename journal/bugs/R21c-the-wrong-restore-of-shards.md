# R21c: Where only shards were lost, a second restore left one on the older backup with no word

Found by: a tester of the fix of [R21](R21-two-backups-in-one-restore.md).

**Showed.** On real nodes. The second restore said "Restored", and 392 of its 1,387 commands were not in the record.

**Cause.** R21 looked at shards only if the pool's own log was blank.

**Fix.** Every shard that was restored before must have the backup's last segment. Under a sound pool it has taken targets since, so it is left as it is: `restore` does the rest, names it, and exits with 1.

**Test.** `RestoreOfTheWrongBackupTest.aShardThatHasGoneOn...`.

**Cost.** None. The two histories cannot be joined, so what that shard lacks is only in the newer backup.
