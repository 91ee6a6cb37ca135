# R6f: A restore made a move again that had ended in a third pool

Found by: a developer who tried to break fixes that others had made.

**How it showed.** In a test of [R6e](R6e-move-made-twice.md). One backup saw a unit on its way to a pool, and the desk then sent it to another. The next backup had no catalog, and so kept the move.
The restore put the unit into the first pool, in service, even if it had since been retired.

**Cause.** A move gave way only to the pool that it led to.

**Fix.** It gives way to any other slot that has the name, since a catalog never has both (`FleetRestorer.Claim`).

**Test.** `SavedFleetTest.aMoveThatEndedElsewhereIsNotMadeAgain`.

**Cost.** If that other slot is the older, in a pool that `backup` named as failed, the unit comes back as it was there.
