# R6e: A restore made a move again that had arrived

**How it showed.** By reading, and then in a test. One backup saw a unit on its way to another pool. The next had no catalog, and so kept that move ([R6d](R6d-backup-without-the-catalog.md)) beside the new pool's roster.
The restore enrolled the unit again as it was when it left, even if it had since been retired, suspended or sold.

**Cause.** Of two slots with one name, that with the move could win.

**Fix.** A move counts only if the pool that it leads to does not have the unit (`FleetRestorer.arrivals`).

**Test.** `SavedFleetTest.aMoveThatHasArrivedIsNotMadeAgain`.

**Cost.** None.
