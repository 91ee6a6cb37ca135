# R84: A day that 0.6.0 had issued could never be corrected

Found by: a tester of the operator's tools, on real processes.

**Showed.** After the upgrade, today's unfinished statement stood for good, though no command was lost.

**Cause.** 0.6.0's retention had cut down the segment before a rest, and it stated that rest's schedule as zero. That is now unknown, and a correction [empties no such cell](R74-corrections-that-took-trades-back.md).

**Fix.** It may empty a zero of 0.6.0 or earlier. A trade that was stated still bars it.

**Test.** `CorrectionAfterARestoreTest.unlessAnOlderIssueStatedNone`.
