# R6e: A restore made a move again that had arrived

Found by: a developer, while fixing or checking related bugs.

**How it showed.** By reading, and then in a test. One backup saw a unit on its way to another pool. The next had no catalog, and so kept that move ([R6d](R6d-backup-without-the-catalog.md)) beside the new pool's roster.
The restore enrolled the unit again as it was when it left, even if it had since been retired, suspended or sold.

**Cause.** Of two slots with one name, that with the move could win.

**Fix.** A move does not count if the pool that it leads to has the unit, [or any other](R6f-move-that-ended-elsewhere.md).

**Test.** `SavedFleetTest.aMoveThatHasArrivedIsNotMadeAgain`.

**Cost.** None.
