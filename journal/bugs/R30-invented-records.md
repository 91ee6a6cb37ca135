# R30: One unit's invented records ended every node that read them

Found by: a tester of the clients.

**Showed.** A home battery reported 22 million records of revisions that never were, within every limit. They were sealed. Each node that then read that day ran out of memory, also after a restart.

**Cause.** Any stamp below the log's newest was taken, and an epoch has 65,536. A scan held all late records of all segments that reach back, and each open file kept its own.

**Fix.** A record of a revision that the log skipped is not taken, and each slot has a budget (`IssuedCommands`). No slot has over 128 records on their way. The status names the unit.
A scan keeps only the late records that can bear on a command (`LateEvidence`), and readers of notices, roll calls and changes decode none. So what 0.6.0 sealed can be read.
A query that would still hold more than an eighth of the heap is refused (`LateBudget`).

A tester of this fix showed that a maker could pass that limit with records of real revisions. So a scan goes by each unit's own commands, and a log that has counted all of those has a smaller budget.

**Test.** `AReceiptMeansStoredTest`, `InventedRecordsTest`.

**Cost.** Up to 24 KB and a few bytes a unit in a snapshot. A unit that has over 1,024 records in hand at the upgrade hands in the rest slowly.

**By design.** A refusal could shut out a true record. So within its budget, a unit can still have a record stored for a revision that is too old to check, or that had no command for it. `query unmatched` lists it, and it is not paid.
