# R21b: A backup during the restore of an older one overwrote the newer fleet

Found by: a tester of the fix of [R21](R21-two-backups-in-one-restore.md).

**Showed.** On real nodes. A restore of an old backup was stopped, and the nightly backup ran as always. Its folder then had the old owners, standings and settings, and the newer were gone for good.

**Cause.** A pool whose seal failed had its fleet saved with no check of its history.

**Fix.** `/v1/fleet` says which backup each pool was filled from. A folder that knows more keeps its fleet, and `backup` says so.

**Test.** `RestoreOfTheWrongBackupTest.aBackupMeanwhile...`.

**Cost.** After a restore of an older backup, backups need that folder or a new one. One optional field in `/v1/fleet`.
