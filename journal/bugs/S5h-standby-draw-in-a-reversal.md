# S5h: A standby draw made a rest before a reversal the baseline

Found by: a tester of the fix of [S5g](S5g-a-rest-before-a-reversal.md).

**Showed.** With a real agent, a house of 500 W, and an inverter that draws 60 W while it waits. Up to 14 targets of 1 kW were `met` at 0.44 kW. Before S5f they were not.

**Cause.** Standstill was under a tenth of the baseline, with no floor.

**Fix.** It is also under 200 W, or half of a smaller baseline.

**Test.** `TrueDeliveryTest.norIsItsStandbyDrawBesideASmallOne`.

**Cost.** S5g's wait also comes where the house has fallen to under 200 W.
