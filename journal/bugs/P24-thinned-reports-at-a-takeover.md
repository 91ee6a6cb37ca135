# P24: A strained successor took its units for silent

Found by: reading two changes side by side. It was never released.

**Showed.** A follower that passed on one report in 4 s took over. Its planner listed sound units as silent, which a leader with the same reports did not.

**Cause.** `Thinning` gives each report that passes the period that the planner is to expect. A follower kept reports as they were encoded, with the unit's own period of half a second.

**Rule.** A successor reads each report as a leader would have. So the ring keeps both fields that dispatch rewrites: the slot and the period.

**Cost.** Four bytes for each report that is kept.

**Test.** `ReplayingPlannerTest.unitsWhoseReportsWereThinnedAreNotTakenForSilent`.
