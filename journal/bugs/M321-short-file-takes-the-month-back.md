# M321: A file with only the corrected row took the month back

Found by: the sweep of 0.8.0 (users 8).

**Showed.** `pay` wrote a run that took back 706 of 906 EUR, and exited with 0.

**Cause.** The guard saw only a whole pool that was missing.

**Fix.** `PaidRows` compares the file with the last run's copy. No quarter-hour may have fewer rows of a pool and kind than were paid. Comparing the rows themselves would have refused a row that is divided or lengthened, as after an interim run.

**Tests.** `PayTest.aFileThatLacksARowOfTheLastRunIsRefused` and `aRowMayBeDividedLengthenedOrTakenBackWithAZeroAndThenLeftOut`.

**Cost.** A row that is taken back, or merged with another of the same time, must be given once with an amount of 0. The last run's `revenue.csv` must be there.
