# A bound on overdrive, and errors toward zero

**Problem.** Steering trusts its forecast. Where that had units too slow or too weak, it asked for more than the target, and all of it came ([P57](../bugs/P57-unasked-power-at-a-jump.md)).

**The rule.** The sum of the setpoints needs no forecast, so that is bounded: tightly until meters have shown such power, and by the number of units afterwards. While a move settles, power errs toward zero.
[The planner's page](../../core/planner/README.md#a-plan) has the terms. A pool is late, and says so, where it used to overshoot.

The bound covers every planned move, so that steering does not count on overdrive that it will be refused. Load that cancels a tail must be left out of it: with that counted, slow pools were 20% of the sold power late in a reversal.

**Cost,** in targets delivered. Each row was measured as its rules were added, so some rows have several.

| rule | runs | before, % | after, % |
| --- | --- | --- | --- |
| The bound on the sum | 40 real units, a sharp signal | 66.2 | 69.2 |
| | 120 slow units, the same | 82.2 | 77.8 |
| Ringing is remembered, and its rest is a ramp | 500 ringing units, the same | 82.5 | 87.2 |
| Faint readying | `each-reversal-20s` | 94.4 | 95.6 |
| Low in the band after a rise | 120 slow units, a sharp signal | 77.8 | 72.2 |
| Below the target after a fall, and longer cancelling | five shards, two paused after a fall | 76.8 | 77.8 |
| A first move that is unread stops short | 24 real units, a first target and reversal in 40 s | 68.1 | 58.9 |
| | 24 units that rest, behind slow meters | 76 to 81 | 40 to 51 |
| All of it | `all-slow-sharp` | 89.3 | 82 |
| | the whole gate | 95.92 | 95.86 |

Of the gate's 870 runs, 4 have over 3% of unasked power, where 10 had. Stopping short of a first move is paid once in each direction, and by a successor once more in the direction that the pool is not in.
