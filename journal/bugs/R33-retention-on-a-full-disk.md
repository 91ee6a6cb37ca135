# R33: Retention freed nothing on a full disk

Found by: a tester of the operator's tools.

**Showed.** Three nodes with full disks were started with a lower `retention_days`, as the status advises. No byte was freed, and the pool stayed dark.

**Cause.** Each start wrote the index of links anew, and retention goes by that index.

**Fix.** An index that leads to the log's newest seal is kept in place (`LinkIndex.keepLeadingTo`).

**Test.** `RetentionChangeTest.aLoweredRetentionNeedsNoNewFile`.

**Cost.** None. A node whose index is damaged, or lacks more than the newest link, still needs room for a new one: 156 bytes a segment.
