# R24: A backup that failed for a pool left a folder that did not verify

Found by: the [node world](../decisions/node-world.md), in 1 of its first 200 seeds.

**Showed.** The catalog did not answer, and the pool's own roster lacked a unit that the backup had. `backup` rightly kept the pool as it was. `verify` then said that its `checkpoint.txt` was altered.

**Cause.** The new segments and their checkpoint were copied before the roster was judged. Only saving a fleet took the old checkpoint's hash off the list, and without the catalog none had been saved yet.

**Fix.** The hashes of a pool's readable copies go off the list before its record is copied.

**Test.** `WholeBackupTest.aPoolThatFailsAfterItsSegmentsWereCopiedLeavesTheBackupSound`.
