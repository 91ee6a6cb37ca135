# R58: One failed day ended a month's statements (fixed)

Found by: testers of the operator's tools and of pay, on real processes.

**Showed.** With its first day past retention, `statement --month` issued no later day of that pool, and named no day.

**Cause.** Failures were caught for each pool.

**Fix.** They are caught for each day. The sums take a failed day's last issue. If it has none, no sums are issued, since they would lack it.

**Test.** `CorrectionAfterARestoreTest.oneDaysFailureStopsNoOtherAndLeavesNoSumWithoutIt`.
