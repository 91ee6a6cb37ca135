# X24: An owner's energy can lie outside its bounds

Found by: the node world, once it judged owners.

**Showed.** In half of all seeds an owner gave up to 1% more than its `_high`, both up and down. [That is mended](M38-the-fall-into-a-test.md).
In five seeds of 374 since then, an owner's `_low` was above the truth, by up to 0.4 Wh. Four of five such units were in a prequalification test.

**Cause.** In seed 700130 a unit was started for another pool, and its first record there had the end of its load in the pool before. The same can follow a test.

**Fix.** What a unit's first records show beyond their setpoints is in doubt (`LeftOver`). The node world's allowance of 2.8 Wh is gone.

**Behind late readings.** In seeds 1000700010 and 1000910013 an owner's `_low` was up to 1 Wh too high. There were two causes.

| cause | fix |
| --- | --- |
| A prompt counter was taken for late. It had to count 6 kJ to pass, and a meter that held one reading of a 342 ms load for a second showed three times its energy first. | A counter is prompt if it has shown over a digit and twice its noise by 0.3 s after the readings first do. |
| Where readings stand in, the counter's correction can turn the total back. That counted in both directions, with no doubt. | Twice such a correction is in doubt. |

A first form of that rule left out the counter's largest step, and fresh seed 3001410040 had a load of 113 ms in just one. The second took the step from before the load for part of it, and late counters passed for prompt.
Doubts of readings that stand in are still calibrated, so a run of very short loads behind a counter that is really late may exceed them.

In seed -1510063 what the readings had shown ahead was in doubt when it was found, but was added to records 100 s later, after a sale. It is now in doubt there too.
Doubting every correction as well took the bounds behind late counters from 16 to 30%, and was taken back.

All four seeds passed with these fixes, before other changes gave them another course. Seed 178, with a unit under test, was [a fall across a restore](M55-a-fall-after-a-restore.md).

**Cost.** Behind counters that are 8 s late, owners' bounds go from 16 to 17% apart.

**Test.** `ShortLoadsTest`, `BoundsTest.whatIsLeftOfAnEarlierLoadIsInDoubt`, and every seed of the node world.
