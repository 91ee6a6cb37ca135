# P4d: Units that follow again during a reversal overshoot (now a figure)

Found by: a developer who tried to break fixes that others had made.

**Showed.** 40% of 300 ideal units ignore their setpoints for 4 s, from up to 2 s before the target goes from 80% to -50% of what was sold. In 11 of 12 runs power overshot by over 3%, and by up to 14%. It did so before the fix of [P4b](P4b-units-that-follow-again.md) too.

**Cause.** The units fell short only in the old direction, so they have no ceiling in the new one and are loaded. In the run that was traced, they were then taken for slow, and setpoints summed to a quarter more than the target to make up for that.
When they followed again they did so at their true speed. `StandingOrders` adds nothing, since the forecast already has them following.

**Fix.** No response is learned from a unit with a prompt meter that has a ceiling in either direction, or has just lost power. Now 3 of 24 such runs overshoot by over 3%, and the worst by 6%. They also miss 1.5 targets each, where they missed 2.5.

**Test.** `CloudOutageOvershootTest.unitsThatFollowAgainDuringAReversalDoNotCarryThePoolPastIt`.

Units with late meters go on learning, since their ceilings are often false. The case was not run with them.

**Tried.** Counting standing orders in the direction of the new target ([P1d](P1d-standing-orders-in-a-fall.md)) left 13%.

**Cost.** A unit with a lasting ceiling one way keeps the response that it had, until that ceiling is lifted.

**A second cause.** A unit that stops just before the reversal is never seen to fall short, and passed for slow. One that then stood at zero passed for resting before a change of sign. Its load stayed on it, in no forecast, and was given to others too (seed 841: 20%).

**Second fix.** For 6 s after a sudden loss that only meters show, no reading teaches a unit's response, or a stall where none is known.
A planner's first 15 s are exempt, since slow units' first move looks like such a loss. Without that, as in the table, 40 splits with no fault missed 35 targets where they had missed 30.

| runs over 3%, and the worst | ignoring from 0.9 s before | from 0.13 s before |
| --- | --- | --- |
| before | 25 of 1,200, 20% | 12 of 16, 11.5% |
| no stall is learned from a unit that has fallen short | 1 of 80; seed 372, 12% | 12 of 16, 7.6% |
| standing orders disregard such a unit's pause | 1 of 80, 8% | not run |
| **as fixed** | 2 of 400, 9.3% (seed 372) | 2 of 80, 3.3% |
| all three | 2 of 400, 14% | not run |

Such a run misses up to 0.3 more targets. What is left has a [ceiling](../decisions/ceilings.md), set from these runs: `andHardlyIfTheyStoppedJustBeforeIt`.
