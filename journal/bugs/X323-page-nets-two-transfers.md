# X323: The page of an owner in two pools does not match the transfers

Found by: the sweep of 0.8.0.

**Shows.** An owner in two pools gets a transfer for each, but the page has one net sum with both references.

**Cause.** `OwnerPage.payment` sums the payouts of all pools.

**Fix.** The page has one sentence for each transfer, with its own reference.

**Test.** `PayTest.thePageOfAnOwnerInTwoPoolsHasTheAmountOfEachTransfer`.
