# M28b: With links that flap, a pool's energy could lie above its bounds (partly open)

Found by: `CountedEnergyTest`, when other fixes gave its seeds another course.

**Showed.** With links down half of the time, the meters had 37 Wh more than was stated, in both directions. The bounds allowed 34.

**Cause.** What a fall had beyond its model was drawn in its first 2 s, however slow the battery, and the rest of it had no margin. Where the pool turns, that decides what cancels.

**Fix.** It is spread over four of the fall's own time constants, and that time has a margin on power (`UnitPower.fallUntil`).

These are 120 real units, on seeds 2 to 25 and then 26 to 49. The margin was chosen with both in view.

| form | of 48 figures outside | mean error | mean width |
| --- | --- | --- | --- |
| before | 3, 1 | 14, 11 Wh | 0.54, 0.52% |
| no fall drawn above its model | 7 to 9 | 24 Wh | 0.56% |
| spread longer | 2, 1 | 10, 8 Wh | 0.54, 0.53% |
| **and a margin of 0.15** | 1, 1 | the same | 0.58, 0.55% |
| and a margin of 0.3 | 0, 0 | the same | 0.65, 0.60% |

A margin of 0.25 or 0.3 takes an overloaded pool's bounds past the 1% that `CountedEnergyTest.throughOverload` allows, to 1.01 and 1.03%. So two of those 96 figures are still outside, by up to a sixth of their upper margin.

**Test.** `CountedEnergyTest.anOwnerOfOneUnitOnRealHardwareWithItsLastFall`.

**Cost.** The widest of those bounds went from 1.2 to 1.7%. A day with long falls gets a small correction. The error that is left was not traced.
