# M38: What a unit gave as it entered a test was in no bound

Found by: node seed -515096, whose pool gave 1% more than its `_high`.

**Cause.** A statement leaves a test's records out. The unit's clock then tied the records on both sides of the test together, so the later one's fall, which was none, was taken for the earlier one's.

**Fix.** A record that is left out ends the unit's run. The fall before it is modelled, and in doubt. The seed then passes.

**Test.** `BoundsTest.theFallIntoATestIsInNoLaterRecord`.
