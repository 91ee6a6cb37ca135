# P4e: A small real pool misses targets at which the signal turns (now a figure)

Found by: the audit.

**Showed.** The audit's `reached` found 3 of 42 targets not reached with no fault, in pools of 120 real units (seed 8405). Each stood for 2 s, and the next one led back the way that power had come. Power turned 1 to 6% short of the band.
In the lab, with steps of 8 and 16% of what was sold, 14 of 480 targets are not reached. On the sharp signal it is 35 of 720. Every one was warned of.

**Cause.** Steering turns for the next target once its forecast comes within 0.3 of a band of the older one. The likely cause is that of [P4](P4-overshoot-without-fault.md): behind late meters, the forecast of a small pool is off by more than the rest of the band.
Aiming further removes most misses of small steps, which fits that.

**Tried, and not kept.**

| change | small steps not reached, of 480 | sharp signal: not reached, of 720 | its worst overshoot | its delivery |
| --- | --- | --- | --- | --- |
| none | 14 | 35 | 42% | 77.4% |
| four times the weight on reaching a target | 22 | 46 | 43% | 76.7% |
| steering 0.3 of a band past an open target | 3 | 42 | 78% | 74.6% |

The last also overshot a small step by 3.5%. Not tried: doing so after small steps alone.

**Tests.** `TurningTargetTest`: `everyTargetIsReached`, expected to fail, and `oneThatIsNotIsWarnedOf`.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
