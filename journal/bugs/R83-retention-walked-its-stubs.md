# R83: After a restart, retention spent a second on each stub

Found by: a tester of the operator's tools, on real processes.

**Showed.** All disks were full, and `retention_days` was lowered. Behind 90 stubs the pool stayed dark for 95 s. A year's would take 29 hours.

**Cause.** Retention is part of scrubbing, which begins at segment 1 and read one a second.

**Fix.** A stub that is rightly one takes no turn. Up to 1,000 are read at once.

**Test.** `RetentionChangeTest.norWaitsForTheStubsBeforeIt`.
