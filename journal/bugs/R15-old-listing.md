# R15: An old listing retired units that served in another pool

Found by: a tester of the operator's tools.

**Showed.** On a real node, with no fault. A pool's listing had a retired unit, and one on its way to another pool. Applied again after both had begun to serve there, it retired them.

**Cause.** A row that said `retired` passed by the check of its pool. The column `moving_to` was not read, so the slot that a unit was leaving stood for the unit.

**Fix.** The pool is checked for every row. A row with `moving_to` stands for a unit of that pool, and is listed with the values that it will arrive with.
In a fleet that lacks the unit, it takes its old slot and moves on. The listing does not say whether it was suspended, so it arrives so, with a warning.

**Test.** `OldListingTest`.

**Cost.** One optional field in the catalog's requests, which a leader of 0.4.0 ignores.
