# X320: An alarm's history keeps the cause of its first second (open)

Found by: the sweep of 0.8.0.

**Shows.** If a target rises beyond what a pool has, the alarm's history has the size and words of the first second, before power rose. The lasting lack and its cause are not in it.

**Cause.** `LoggedAlarms.worstOf` keeps the largest instant.

**Not mended yet.** No fix was tried.

**Test.** `AlarmHistoryTest.theHistoryHasTheCauseThatLastedAndNotThatOfTheFirstSecond`, marked.
