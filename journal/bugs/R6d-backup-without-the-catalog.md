# R6d: A backup without the catalog forgot a move that the folder had

Found by: a developer, while fixing or checking related bugs.

**How it showed.** By reading, and then in a test. A unit was being moved at one backup, and the catalog had no majority at the next. The folder then had it only as retired, so a restore left it in no pool.

**Cause.** The log's roster replaced the saved rows, and knows neither moves nor, as a table, former slots and makers.

**Fix.** The roster is laid over the saved rows (`FleetTables.overlay`). A slot that was retired keeps its row whole.

**Test.** `WholeBackupTest.withoutTheCatalogWhatOnlyItKnewOfAUnitIsKept`.

**Cost.** None. A move that began since the last backup with the catalog is still unknown, and `backup` exits with 1.
