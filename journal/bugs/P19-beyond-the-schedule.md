# P19: Power can pass the schedule after the operator falls silent (now a figure)

Found by: 600 seeds of the market's world.

**Showed.** In seed 592 a pool with late meters reached 42 kW under a schedule of 30 kW. In seed 576 it reached 32 kW under one of 28 kW.
Power stayed there long enough for the check to take it for the return of a target that had run out.

**Cause.** Not traced. The targets were of 0.4 and 3.6 kW, so it looks like [P4](P4-overshoot-without-fault.md) at a step of the schedule, and not like a return.

**Test.** `RareMarketSeedsTest` is expected to fail. Any change of timing moves the fault: it now shows in seed 264.

**One cause is mended.** In seed 41 a new coordinator took a schedule's step of 7 s before for a fresh jump, and moved 1.9 kW onto units that it presumed slow. They were quick, behind late meters. Slow units now get that leap only before the target's deadline.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
