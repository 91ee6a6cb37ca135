# X321: Owners' pages stay interim after the final run

Found by: the sweep of 0.8.0.

**Shows.** If `pay` finds nothing changed since a run with `--interim`, it writes no run. The owners' pages go on saying that the month is not closed.

**Cause.** `PayRuns.needs` compares the amounts, and not whether the last run was an interim one.

**Fix.** An interim run has the file `interim.txt`, and a final run is written after such a one even if nothing is due. An interim run of 0.8.0 has no such file, so its pages stay until something changes.

**Test.** `PayTest.aFinalRunAfterAnInterimOneLeavesPagesOfAClosedMonth`.
