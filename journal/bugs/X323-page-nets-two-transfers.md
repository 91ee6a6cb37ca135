# X323: The page of an owner in two pools does not match the transfers (open)

Found by: the sweep of 0.8.0.

**Shows.** An owner in two pools gets a transfer for each, but the page has one net sum with both references.

**Cause.** `OwnerPage.payment` sums the payouts of all pools.

**Not mended yet.** No fix was tried.

**Test.** `PayTest.thePageOfAnOwnerInTwoPoolsHasTheAmountOfEachTransfer`, marked.
