# What silent units may give, and when small pools need the hard bound

**Problem.** A silent unit is presumed to follow what reached it before its silence. If only its reports are lost, it follows everything ([P302](../bugs/P302-silent-units-that-hear.md)).

**The rule for all pools.** `PowerIfHeard` forecasts what the silent units would give beyond the presumption. Beyond 1% of the sold power, that lowers the edge of unasked power, and blind requests rise only into what it leaves.
It is nearly free in a true outage, because each silent unit is soon told to do what it is presumed to do, and the two forecasts then agree.

**Small pools** needed more ([P303](../bugs/P303-small-pools-with-many-units-in-doubt.md)). Each cell has the runs over 3%, the worst unasked power, and delivery, in the lab.

| | late makers, 72 pools of about 100 | 70% unheard, 120 runs of 100 real units | 70% late, the same | random faults of links, the same |
| --- | --- | --- | --- | --- |
| The rule above alone | 2, 4.1, 79.8 | 0, 2.8, 64.9 | 1, 7.4, 56.9 | 2, 6.1, 74.2 |
| Cuts add up, and not as squares, while a quarter is in doubt | 1, 3.1, 62.4 | 0, 2.4, 61.1 | 0, 1.7, 55.4 | 1, 3.2, 73.3 |
| **The hard bound meanwhile** | 0, 0.0, 76.2 | 0, 0.5, 67.7 | 0, 0.4, 63.7 | 0, 1.7, 73.7 |

**Why at first only up to 400 units.** On the gate's pools of 800 it cost 5 to 7 points in `late-reports`, `heard-blind` and `large-one-way-in-steps`, which keep the bound without it. Without it, 200 units gave 3.1% at worst in 180 runs, 400 gave 2.0% in 60, and 1,200 gave 0.4% in 30. That was too few runs: [repeated delays pass 3% above that size](../bugs/P309-late-reports-above-400-units.md).

**Holds that run out** ([P305](../bugs/P305-lapsed-load-was-given-again.md)) bring the same bound. Leaving the swing of restarted inverters out of it also held in the lab, and saved 0.4 to 1.9 points. It is in because a real pool went from 171 to 256 kW on setpoints of 206.
Holding back rises for all falling power cost a point on steep ramps, so power that a target of the last 8 s asked for is let off.

## Larger pools

[P309](../bugs/P309-late-reports-above-400-units.md) showed that late meters matter, and not size. These are lab runs of 420 real units, with 70% of the reports late five times. Each rule acts only while a quarter of the units are in doubt.

| rule | runs over 3% | worst, % | delivered, % |
| --- | --- | --- | --- |
| None | 5 of 30 | 4.6 | 97.6 |
| A large pool gets no more room than a tiny one | 0 of 60 | 2.9 | 91.2 |
| That, and the margin for mistimed holds does not fall with size | 0 of 30 | 2.8 | 89.0 |
| That first rule, and a rise counts twice its overshoot | 0 of 30 | 2.9 | 91.2 |
| That first rule, and cuts behind late meters add up | 1 of 30 | 4.4 | 87.7 |
| The hard bound, with a small pool's room for swings and tails | 0 of the 9 worst | 0.0 | 79.3 |
| The same with 4% of the sold power to spare | 0 of 30 | 0.7 | 89.3 |
| **The hard bound alone** | 0 of 30 | 1.0 | 96.4 |

The first row has seeds 1 to 30, and the other rows of 30 have seeds 16 to 45. Large pools with prompt meters are left out, since they keep the bound without it and would pay the 5 to 7 points above. So are pools that are steered blind, which move no load.

**No single rule for all sizes was found.** Small pools passed the bound with prompt meters too, and tiny ones with a single silent unit. So 400 and 60 units remain as sizes under which the bound holds more often.
