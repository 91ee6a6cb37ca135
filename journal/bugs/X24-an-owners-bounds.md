# X24: An owner's energy can lie outside its bounds (partly open)

Found by: the node world, once it judged owners.

**Showed.** In half of all seeds an owner gave up to 1% more than its `_high`, both up and down. [That is mended](M38-the-fall-into-a-test.md).
In five seeds of 374 since then, an owner's `_low` was above the truth, by up to 0.4 Wh. Four of five such units were in a prequalification test.

**Cause.** In seed 700130 a unit was started for another pool, and its first record there had the end of its load in the pool before. The same can follow a test.

**Fix.** What a unit's first records show beyond their setpoints is in doubt (`LeftOver`). The node world's allowance of 2.8 Wh is gone.

**Open.** Seed 1000700010 has another cause: an owner gave 1.4 Wh downward, and its `_low` is 2.4. Its agent went by late readings from its second load on, though its counter was sound, and several records under an upward setpoint show downward energy with next to no doubt.
Our guess is that one short first load made the counter pass for late, and that the corrections of the sum are in no doubt. Three tries to show that with a lone agent all passed, so only that seed shows it (`RareNodeSeedsTest`, expected to fail). Seed 178, with a unit under test, was [a fall across a restore](M55-a-fall-after-a-restore.md).

**Test.** `BoundsTest.whatIsLeftOfAnEarlierLoadIsInDoubt`, and every seed of the node world.
