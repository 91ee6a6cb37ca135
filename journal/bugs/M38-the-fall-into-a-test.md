# M38: Two kinds of energy were in no bound

## The fall into a test

Found by: node seed -515096, whose pool gave 1% more than its `_high`.

**Cause.** A statement leaves a test's records out. The unit's clock then tied the records on both sides of the test together, so the later one's fall, which was none, was taken for the earlier one's.

**Fix.** A record that is left out ends the unit's run. The fall before it is modelled, and in doubt. The seed then passes.

**Test.** `BoundsTest.theFallIntoATestIsInNoLaterRecord`.

## What a jump cancels

Found by: the node world, once it checked owners. In half of its seeds one gave up to 1% more than its `_high`.

**Cause.** What cancels between two counts at a reversal had a constant allowance, which was fitted to batteries that turn slowly.

**Fix.** It goes by the unit's fitted response, up to all that a jump can cancel in 500 ms. 16 of 16 fresh seeds then pass.

**Test.** `BoundsTest.anOwnersBoundsHoldWhatAJumpCancelsBetweenTwoCounts`.
