# X313: The columns that 0.8.0 added to two listings are not last (open)

Found by: the sweep of 0.8.0.

**Shows.** A script of 0.7.0 that reads `pools list --csv` or `units list` by position gets other values in its last three columns. Reading by heading works.

**Cause.** `Sheets.POOL_COLUMNS` and `UnitJson.columnsWith` have the new columns before three old ones. To move them now would break the scripts of 0.8.0 in the same way.

**Not mended yet.** No fix was tried.

**Test.** `PlacesOfColumnsTest`, marked.
