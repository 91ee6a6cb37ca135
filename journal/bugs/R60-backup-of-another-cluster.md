# R60: A backup replaced a pool's saved fleet with another cluster's (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A lost cluster was set up anew from its usual tables, with one node away. The routine backup named the pool as failed, but replaced its saved settings. A restore then had no awards and no grid limits, and one of a split pool failed.

**Cause.** A pool counted as unchecked only from when its copy began. One whose seal had failed never got so far, and passed for checked.

**Fix.** The settings of a pool that is down are saved only once some pool's record has been shown to go on from the folder's.

The first fix kept every pool that was down as it was. A tester of that fix showed that a unit which had moved into such a pool was then in none.

**Cost.** While all pools that the folder has a record of are down, changes of their settings and units are not saved. `backup` exits with 1 then.

**Test.** `WholeBackupTest.aPoolWhoseHistoryCannotBeComparedKeepsItsSavedFleet` and `BackupTest.aPoolThatIsDownHasItsUnitsSavedWithTheOthers`.
