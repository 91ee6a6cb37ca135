# R304: A backup without the catalog left out a new pool's limits and awards

Found by: a tester.

**Showed.** A pool had a confirmed grid limit and an award, and had had no target. After a backup without the catalog and a restore it had neither, and would have gone live with no limit.

**Cause.** Such a backup took a pool's settings from its newest segment. This pool had none, so it got the defaults and the list of pools.

**Fix.** It asks the pool's log for them.

**Test.** `BackupTest.aBackupWithoutTheCatalogHasTheLimitsOfAPoolThatHasHadNoTarget`.

**Cost.** None.
