# K309: A corrected `revert_ms` came back with a restore

**Found.** The sweep of 0.8.0.

**Showed.** Ten units were enrolled with `never`, and corrected to 0. `roster.csv` went on listing `never`, and a backup without the catalog restored them so. They got no load.

**Cause.** The record keeps the times of a slot's last row, and the planner ended the row of a unit that had no time any more.

**Fix.** It first logs a row with no times. Clearing them with the row would have changed segments that a replay of an older log must rebuild bit for bit.

**Test.** `LoadOfALostLogTest.theLastRowOfAUnitWhoseTimeWasTakenBackHasNone`.

**Cost.** One more entry. A time that was corrected under 0.8.0 stays in the roster.
