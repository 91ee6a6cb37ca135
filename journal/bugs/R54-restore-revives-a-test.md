# R54: A restore started an ended test, or a manual target that was stopped (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A backup was taken during a test at 50 kW, which was then stopped. After a restore, units gave 50 kW again. A manual target of 60 kW came back likewise, though the pool had since been stopped for a fire. `restore` named neither.

**Cause.** The test is part of the saved settings, and the order part of the saved record. Whatever had ended them was lost with all else since the backup.

**Fix.** A restore cannot know that either still holds, so neither moves a battery. A test that was running ends at the time of the backup, and counts as stopped. A manual target with time left is followed by a stop, which is the restored pool's first epoch. `restore` names both, and a saved stop too.

A tester of the fix found that it missed a lost pool whose catalog had lived: the test was in that, and the stop in the lost log. That test ends too (`SavedFleetTest.soDoesThatOfALostPoolWhoseCatalogLives`).

Giving the pool back to its operator was the other choice. But the control room had taken it away, and may have had cause.

**Cost.** Someone must resume the pool, or give the order again.

**Test.** `SavedFleetTest.aTestThatWasRunningEndsWhereTheBackupDoes` and `OrdersTest.aManualTargetComesBackFromABackupAsAStop`.
