# R56: A restored pool with no record took targets before today's table (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A pool was backed up before its first target, and its sign was turned afterwards. `restore --pools` was killed once the fleet was loaded. Nine targets to charge were then followed as targets to discharge.

**Cause.** Only a log that had segments in the backup was held back until the end of the restore.

**Fix.** With `--pools`, every blank pool is held back until the table is in force.

A tester of the fix found that one damaged pool still let all others run by the backup's sign, since the table was then left out. It is now applied as long as every pool could be made. If not, none is released (`BackupTest.norWhenAnotherPoolsBackupIsDamaged`).

**Test.** `BackupTest.norByThatOfAPoolWithNoRecordWhenTheRestoreEndsMidway`.
