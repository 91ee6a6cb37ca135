# X321: Owners' pages stay interim after the final run (open)

Found by: the sweep of 0.8.0.

**Shows.** If `pay` finds nothing changed since a run with `--interim`, it writes no run. The owners' pages go on saying that the month is not closed.

**Cause.** `PayRuns.needs` compares the amounts, and not whether the last run was an interim one.

**Not mended yet.** No fix was tried.

**Test.** `PayTest.aFinalRunAfterAnInterimOneLeavesPagesOfAClosedMonth`, marked.
