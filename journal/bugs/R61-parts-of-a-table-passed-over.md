# R61: Rows above the header, and cells with no heading, were passed over (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** After `sort awards.csv`, one pool's award stood above the header, and was not loaded. A sale whose time lacked its heading took effect at once. Both exited with 0.

**Cause.** Any 50 lines counted as a title. Only schedules and limits refused a cell with no heading.

**Fix.** In a table that changes the fleet, a line above the header is refused if it has the shape of a row and fills the required columns. The first fix missed rows with few cells, and stopped a node whose point table had a title, as its tester showed. Tables of pools and units refuse a cell with no heading, except in the first column. A table of one column has nothing that tells a row from a title.

**Cost.** A title that fills that many cells must begin with `#`, and a column of remarks needs a heading.

**Test.** `NothingIgnoredTest.rowsThatWereSortedAboveTheHeaderAreNoTitle` and `aSaleWhoseTimeLacksItsHeadingDoesNotBeginNow`.
