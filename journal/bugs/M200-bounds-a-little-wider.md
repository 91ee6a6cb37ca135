# M200: Three runs have wider bounds than their test allows (open)

Found by: `CountedEnergyTest`, after the planner came to bound the worst case of its orders. No rule of the bounds changed, and the truth lies within them in each run.

| 120 real units | limit, % | before | now |
| --- | --- | --- | --- |
| Every link is down half of the time | 1 | 0.83 | 1.28 |
| Commits take up to 2 s | 1 | 0.95 | 1.03 |
| Late counters, seed 102 | 25 | under 25 | 25.4 |

**Cause.** In the first, the bounds are 80 Wh apart, as against 83 before. But the pool now gives 6.3 kWh downward where it gave 10.1. By its trace, it counts each absent unit at all that it was told, and so holds substitutes back.
On six seeds of the lab that raises the energy error from 28 to 45%. Without it, four of the six gave over 4% unasked, so the rule stays.

The second took another course, with 13% more doubt at its turns. The third was not traced.

**Not done.** Narrowing a calibrated margin to meet these three, which could make other bounds false.

**Tests.** Three that are marked hold those widths to their limits. The same runs must still pass every other check, with widths of up to 1.3 and 26%.
