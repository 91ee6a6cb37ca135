# S312: Each takeover made slow units wait their two minutes again

Found by: a tester, from a lead of the sweep of 0.8.0.

**Showed.** A coordinator was killed in second 100 of a steady target, and the slow units got their first load in second 207 in place of 106.

**Cause.** Only the planner that led knew how long the aim had stood.

**Fix.** `LastingAim` goes into the lessons, as the least aim of each 15 s. It stands at a place that no unit has, so 0.8.0 passes over it.

**Test.** `MixedPoolsTest.aSuccessorKnowsHowLongTheTargetHasStood`.

**Cost.** About 80 bytes in each piece of a checkpoint that has slow units. After a restart of all nodes there is no lesson, and the wait begins anew.

The gate's 30 runs of `slow-units-*` still pass. Against 0.8.0's baseline, delivery went from 99.11 to 98.99%, `met` from 54.3 to 53.8%, false alarms from 2.55 to 2.61% and overshoot from 0.14 to 0.85%. Leaving this lesson out showed what is its part, in `slow-units-long-activation`: seed 1 delivers 1.6 points more, seed 3 delivers 2.9 less and overshoots by 10% in place of 1%, and seed 7 by 2.4% in place of none. Seed 4 of `slow-units-alone` overshoots by 13% in place of 3%. That came with S309 to S313, but neither with this lesson nor with S313, and was not traced further.
