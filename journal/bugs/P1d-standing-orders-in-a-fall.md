# P1d: Standing orders drove power past a fall

Found by: a developer who tried to break fixes that others had made.

**Showed.** The commands of 60% of 300 units turn 1.6 s late, and 1 to 3 s later the target falls from 80% of what was sold. The fix of [P1](P1-substitute-wave.md) made the worst of these runs worse.
The table has the worst overshoot of 24 seeds, and how many were over 3%. At a target of zero it is a share of a tenth of what was sold.

| new target | before that fix | with it | now |
| --- | --- | --- | --- |
| 30% | 37% (7) | 30% (6) | 9% (1) |
| 0 | 132% (24) | 270% (24) | 132% (20) |
| -50% | 27% (15) | 42% (8) | 13% (6) |

**Cause.** Steering counted on the setpoint furthest from zero that might still be in force. After a fall that is the old load, so prompt units were driven the other way against power that was not there.

**Fix.** `StandingOrders` counts only power in the direction of the target. `Course` counts no more of it than the target, and takes off trusted units only their net load.

**Test.** `CloudOutageOvershootTest.ordersThatStandDoNotDrivePowerFurtherPastAFall`. What is left is P1's.

**Tried, and not kept.** Counting only what would pass the corridor's edge: 2% after a fall to 30%, but 27% after a reversal.

**Cost.** None was found. Delivery in those runs rose by 2 to 4 points, and with a steady target it went from 63.8 to 63.5%.
