# X317: A full table of small whole numbers is refused (open)

Found by: the sweep of 0.8.0.

**Shows.** A comma-separated table of awards whose rows all end like `5,3` or `40,40` is refused for a decimal comma. Write one number with a point, such as `5.0`.

**Cause.** `SplitNumbers.finish` wants one row that cannot be a shorter one with a split number, even if every row is full.

**Not mended yet.** No fix was tried.

**Test.** `MarketTablesTest.aFullTableOfWholeNumbersIsReadAsItStands`, marked.
