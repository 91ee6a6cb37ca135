# R3: After a restore, a pool that was split gave too few rows

Found by: the outside review of 0.4.0.

**How it showed.** Queries for one unit lacked the parent's rows or failed, and late records went unpaid.

**Cause.** The restore split an empty pool, so parents had no units, and shards no `inherited_slots` or `after_epoch`.

**Fix.** Shards are restored as they were. One that was still taking over owns its units at once, after the epoch of the leap. For pools that 0.4.0 restored, a query always reads a parent, and asks a segment only for slots that it has.

**Test.** `BackupTest.aMoveAndASplitThatWereUnderWayAreFinished`, `AllRowsOrFailureTest.aUnitIsFoundInAParentThatAnEarlierRestoreLeftEmpty`.

**Cost.** A query for one unit reads the names in every parent's segments.
