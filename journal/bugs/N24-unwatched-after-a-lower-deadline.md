# N24: After a cut of the deadline, an older target went unobserved

Found by: a tester of the planner's fixes, by reading.

**Showed.** In a test only. A target with a deadline of 60 s was followed by one with 4 s. Power reached the first after 10 s, and the planner held that it had never been there.
That sizes a notice, and can make it a `short`.

**Cause.** The search for open targets stopped at the first deadline that had passed.

**Fix.** Each target is observed until its own deadline.

**Test.** `RecentTargetsTest.aTargetIsWatchedUntilItsOwnDeadlineThoughALaterOneHasAShorter`.

**Cost.** None.
