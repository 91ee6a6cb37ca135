# M28b: With links that flap, a pool's energy could lie above its bounds

Found by: `CountedEnergyTest`, when other fixes gave its seeds another course.

**Showed.** With links down half of the time, the meters had 37 Wh more than was stated, in both directions. The bounds allowed 34.

**Cause.** What a fall had beyond its model was drawn in its first 2 s, however slow the battery, and the rest of it had no margin. Where the pool turns, that decides what cancels.

**Fix.** It is spread over four of the fall's own time constants (`UnitPower.fallUntil`). At first that time also got a margin on power.

These are 120 real units, on seeds 2 to 25 and then 26 to 49. The margin was chosen with both in view.

| form | of 48 figures outside | mean error | mean width |
| --- | --- | --- | --- |
| before | 3, 1 | 14, 11 Wh | 0.54, 0.52% |
| no fall drawn above its model | 7 to 9 | 24 Wh | 0.56% |
| spread longer | 2, 1 | 10, 8 Wh | 0.54, 0.53% |
| and a margin of 0.15 | 1, 1 | the same | 0.58, 0.55% |
| and a margin of 0.3 | 0, 0 | the same | 0.65, 0.60% |

A margin of 0.25 or 0.3 takes an overloaded pool's bounds past the 1% that `CountedEnergyTest.throughOverload` allows, to 1.01 and 1.03%. So two of those 96 figures stayed outside.

**The rest of the cause.** Part was [the test's meter](M32-a-slow-unit-outside-its-bounds.md). And each unit's response was fitted with too few shapes: all that ramp had one share of dead time.
A fleet's errors then leaned one way, and cost energy at each turn. An overloaded pool whose largest unit gave most of its power was paid 1.13% too little, and lay 7 Wh above its bounds.
The fit now has 15 shapes in place of 7, and the margin is gone.

These are seeds 2 to 17, with flapping links and then with overload, and no such margin.

| shapes | of 32 figures outside | mean error | worst error |
| --- | --- | --- | --- |
| 7 | 1, 1 | 13, 11 Wh | 0.39, 1.13% |
| 11, with more ramps | 1, 1 | 14, 11 Wh | 0.40, 1.07% |
| 11, with more dead shares | 0, 0 | 6, 10 Wh | 0.30, 0.83% |
| **15, with three dead shares for each ramp** | 0, 0 | 5, 8 Wh | 0.30, 0.68% |

Of 144 figures of later seeds, which had no part in that choice, none is outside, and the worst is 0.25% off.

A change of the planner then left that same pool 0.62% short through trips, where the test allows 0.5. Ramps were sized by a unit's first setpoints, which may be small. By its rating it is 0.47%, so that case stays near its limit.

Two guesses were wrong. Shifting each unit by its link's true delay left the error as it was. Nor did it help to add a unit's ramp to the time for which its step has a margin.

**Test.** `CountedEnergyTest.anOwnerOfOneUnitOnRealHardwareWithItsLastFall` and `theBoundsHoldWhereOneUnitDecidesEachTurn`.

**Cost.** Fitting a unit takes about twice the work, in each statement and each page of the series. Most issued days get a small correction.
