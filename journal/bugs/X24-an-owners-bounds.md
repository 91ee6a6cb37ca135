# X24: An owner's energy could lie outside its bounds

Found by: the node world, once it judged owners.

**Showed.** In half of all seeds an owner gave up to 1% more than its `_high`, both up and down. [That is mended](M38-the-fall-into-a-test.md).
In five seeds of 374 since then, an owner's `_low` was above the truth, by up to 0.4 Wh. Four of five such units were in a prequalification test.

**Cause.** In seed 700130 a unit was started for another pool, and its first record there had the end of its load in the pool before. The same can follow a test.

**Fix.** What a unit's first records show beyond their setpoints is in doubt (`LeftOver`). The node world's allowance of 2.8 Wh is gone.

**Test.** `BoundsTest.whatIsLeftOfAnEarlierLoadIsInDoubt`, and every seed of the node world.
