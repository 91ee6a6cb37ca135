# P6e: Other pools of sleepers still overshoot a small target (now a figure)

Found by: the author of a fix of P4.

**Shows.** The case of [P6d](P6d-sleepers-overshot-a-small-target.md) on 24 seeds: 300 units that take 20 s to wake are asked for 24 kW. Nine pools leave the band, and the worst gives 68 kW for a second, which is 3.7% of what was sold too much.

**Cause.** In that run a large unit was expected to wake within 1.5 s, so it counted as ready, and was asked for 47 to 85 kW. When it did not start, its wait was put at 11 s more.
It kept that load, which was in no forecast, and woke 5 s later. Such a load is taken off only at the unit's next renewal.

**Tried.** Taking it off at once. The worst run fell from 12 bands over to 8, but ten of the 24 still left the band, so it was not kept. Next is to count no sleeper as ready until it has moved.

**Cost.** None, since nothing was changed.

**Test.** `InTimePowerTest.norDoThoseOfAnyOtherSuchPool`, expected to fail.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
