# P190: A small pool that started again from rest gave far too much (part of P57)

**Showed.** Once, on busy nodes. A pool of 47 units and 167 kW sold had come to rest without a majority. It took up a target of 82 kW, its setpoints summed to at most 96 kW, and it gave 146 kW with no alarm.

**Tried to reproduce,** on 0.7.0:

| runs | over 3% of the sold power unasked | worst |
| --- | --- | --- |
| The lab, 47 real units, the majority lost for 5 to 13 s: 1,300 seeds | 16, some of them before the loss | 13.8% |
| The same, with links silent, closed or late toward the nodes: 500 | 4 | 4.7% |
| The same, with 40% of the units' commands up to 1.5 s late: 200 | 7 | 11.4% |
| Real processes, 80 such pools, one node dead and another cut off five times | 0 | 1.9% |

The 37% did not show. Whether these runs had an alarm was not looked at.

**Cause,** of the two worst. One commercial unit can carry most of such a target. Its order came a second late, or a renewal reached it just as it fell silent. Its load had by then gone to others, so both delivered, though no revision summed to more than the target.
Busy nodes make commands late, so the first may be what was seen.

**Fix.** [A bound on the worst case](../decisions/worst-case-of-a-move.md) counts the whole order of a unit that is out of reach or on probation, until a reading or its hold has ended it.
The test is `OvershootWithoutFaultTest.norAStartFromRest`, whose seed 48 gave 14%. Since the 37% never showed again, nothing proves that it had this cause.
