# M53: A record of a lost command could count twice

Found by: a tester of the record, on real processes.

**Showed.** After a second restore and a restart of the agent, `unmatched.csv` had 91 rows for 47 records, and `unmatched_up_kwh` was 1.8 times the truth.

**Cause.** The log may hold a record twice, and readers take it once where they join it to its command. These have no command.

**Fix.** `BestCopies` gives each once, and the whole one in place of the one that was last heard. Older exports are still verified as they were written.

**Cost.** A period that has such records reads them twice, and keeps 12 bytes for each.

**Test.** `StatementTest.aRecordOfALostCommandCountsOnceHoweverOftenItIsLogged`.
