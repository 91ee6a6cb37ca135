# R60: A backup replaced a pool's saved fleet with another cluster's (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A lost cluster was set up anew from its usual tables, with one node away. The routine backup named the pool as failed, but replaced its saved settings. A restore then had no awards and no grid limits, and one of a split pool failed.

**Cause.** A pool counted as unchecked only from when its copy began. One whose seal had failed never got so far, and passed for checked.

**Fix.** A pool that has a record in the folder is unchecked until its history has been compared.

**Cost.** While a pool is down, changes of its settings and units are not saved. `backup` exits with 1 then.

**Test.** `WholeBackupTest.aPoolWhoseHistoryCannotBeComparedKeepsItsSavedFleet`.
