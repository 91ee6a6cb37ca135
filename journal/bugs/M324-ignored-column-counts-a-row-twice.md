# M324: An ignored column let a row of revenue count twice

Found by: the sweep of 0.8.0 (field 8).

**Showed.** One row of 100 EUR from two settlement runs counted as 200 EUR with `--ignore run`. The currency `GBp` was read as pounds.

**Cause.** The search for repeats compared ignored columns too, and a currency's letter case did not count.

**Fix.** Only a column of notes tells rows apart. A code like `GBp` is refused.

**Tests.** `PayTest.anIgnoredColumnTellsNoRowsApart` and `penceAreNotReadAsPounds`.

**Cost.** A file whose like rows differ only in an ignored column is now refused, until that column is named `note`.
