# S312: Each takeover made slow units wait their two minutes again

Found by: a tester, from a lead of the sweep of 0.8.0.

**Showed.** A coordinator was killed in second 100 of a steady target, and the slow units got their first load in second 207 in place of 106.

**Cause.** Only the planner that led knew how long the aim had stood.

**Fix.** `LastingAim` goes into the lessons, as the least aim of each 15 s. It stands at a place that no unit has, so 0.8.0 passes over it.

**Test.** `MixedPoolsTest.aSuccessorKnowsHowLongTheTargetHasStood`.

**Cost.** About 80 bytes in each piece of a checkpoint that has slow units. After a restart of all nodes there is no lesson, and the wait begins anew.
