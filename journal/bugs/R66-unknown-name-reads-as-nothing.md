# R66: A misspelt name read as "nothing delivered" (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** `query owners --owner ada`, for Ada, gave a header and no word. So did units, groups and tags. `--by tag_feder` put all energy under `(none)`.

**Cause.** Names were only filters.

**Fix.** `query` says on standard error that no row has the name. It does not fail, since a right name can have no rows in a period. Summing by a tag that no selected unit has is refused.

**Test.** `AuditTest.aNameThatSelectsNothingIsNoSilentEmptyTable`.
