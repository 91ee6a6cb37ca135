# I71: `no_coordinator` turned critical late

Found by: a tester of clients' histories.

**Showed.** It took 14 to 15.5 s, where the manual says 10.

**Cause.** The timer raised the alarm anew only with a notice, once in each deadline.

**Fix.** It does so at its first look after the 10 s.

**Test.** `OneAlarmForEachEpisodeTest.aLostCoordinatorIsCriticalAfterTenSecondsAndNotOnlyAtTheNextNotice`.
