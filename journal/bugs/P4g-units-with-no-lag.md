# P4g: Units with no lag overshoot a pool's first large move (now a figure)

Found by: the seeded market runs, seed 9200023 ([X9](X9-overshoot-taken-for-a-return.md)).

**Shows.** Twelve batteries that step to a setpoint 0.2 s after it comes are asked for 23 or 24 kW. Power passes that by 4 to 9%, for 0.7 s in that seed, with or without shards or a schedule.

**Cause.** Steering asks for more than the target before any reading has come, to hasten a lag that the planner presumes and these units do not have. In that seed it was the second revision that did.

**Tried.** Keeping the sum of later revisions within half a band of the target, for 1 to 4 s after a pool's first large one. Three runs overshot by 2, 8 and 3%, where they did by 4, 9 and 5%. It cost no first target in 48 lab pools.
It was not kept, since the worst run stays. That one is probably overdriven by its first revision, which was not bounded.

**Cost.** None, since nothing was changed.

**Test.** `FirstMoveTest`, expected to fail.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
