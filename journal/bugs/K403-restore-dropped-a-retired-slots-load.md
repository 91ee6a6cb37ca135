# K403: A restore dropped the load of a slot that had just been retired

Found by: reading the mends of [the load in force](../decisions/load-in-force.md).

**Showed.** Agents died under load, their units were retired, and the pool was restored while their timers ran. On real processes it gave 234 kW for 200, with 15 of 18 targets `met`. It now gives 173 kW, since it presumes those units' ratings.

**Cause.** A restored log presumes nothing of a retired slot, or it would count every unit that ever left. Only a move marked its slot as an exception.

**Fix.** A restore also marks a retired slot with a timer if the backup's newest segment shows a load on it, or if it was retired after the backup. The slot keeps an empty row once that load has ended, so that no later planner presumes it again.

**Tests.** `EndOfARestoredChainTest.aLoadWithATimerMayOutlastItUntilALaterSegmentIsPastThat`, `SavedFleetTest.soMayASlotWithATimerThatWasRetiredSinceTheBackup` and `LoadOfALostLogTest.noSuccessorPresumesThatAgainOnceItHasEnded`.

**Cost.** Such slots count with their ratings for their timers, once, however old the backup is.
