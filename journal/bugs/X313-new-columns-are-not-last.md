# X313: The columns that 0.8.0 added to two listings are not last

Found by: the sweep of 0.8.0.

**Shows.** A script of 0.7.0 that reads `pools list --csv` or `units list` by position gets other values in its last three columns. Reading by heading works.

**Cause.** `Sheets.POOL_COLUMNS` and `UnitJson.columnsWith` have the new columns before three old ones. To move them now would break the scripts of 0.8.0 in the same way.

**Fix.** The order stays that of 0.8.0, and its changelog says where the columns are. The test had asked for the order of 0.7.0, which cannot hold beside 0.8.0's. It now pins both whole headers of the last release.

**Test.** `PlacesOfColumnsTest`.
