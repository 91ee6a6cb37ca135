# What each steering rule is worth

## The problem

Steering had gained a rule for each fault that was found, and nothing said whether an older rule was still needed. Only two could be switched off, each by a switch of its own
(`Substitution` and `keepsReserve`), and those passed through five constructors.

## Leaving a rule out

| option | verdict |
| --- | --- |
| A patch or a mutant for each rule | It needs a build for each, and goes stale with the next edit. |
| A system property, or constants that can be set | A node could be started with it, and runs in one process could not differ. |
| An object for each rule, and a list of those | The rules act at different places, as a margin, a cost, a bound or a hold. A common interface would have been a rewrite. |
| **An enum, and a set of it in the survey** | Chosen. Every rule already has the survey, and asks it in one line. `ArchitectureTest` lets only the lab make such a planner. |

Both old switches became entries of `SteeringRule`.

## Who needs each rule

Each rule was left out by itself at c9e884a3, on six paired seeds of its likeliest families. A rule that showed no need there got more families and seeds, and then the lab's tests of the fault that it was written for.
The whole gate was not run for any rule, so a row names one that needs it, and not all. Each pair of figures is with the rule, and then without it.

**A family needs these.**

| rule | family | with, without |
| --- | --- | --- |
| `await_hold_end` | `maker-outage` | 100, 96.1% delivered; 0, 11.5% unasked |
| `ringing` | `each-ringing` | 100, 92.1% delivered |
| `reserve` | `loss-of-makers` | 83.3, 78.8% |
| `load_bound` | `tiny-pools` | 99.8, 96.6% |
| `slow_first` | `loss-of-makers` | 83.3, 80.2% |
| `long_holds` | `loss-in-a-tight-fleet` | 90.0, 87.9% |
| `trip_hedge` | `loss-trips` | 88.0, 86.3% |
| `short_holds` | `loss-trips` | 88.0, 86.5% |
| `trade_bound` | `real-tiny-pools`, 16 seeds | 96.3, 94.8%; `met` 78.8, 73.3% |
| `unasked_cost` | `crowded-outage`, 8 seeds at b73fad81 | 0.1, 5.1% unasked at worst. It costs 0.8 points of delivery there. |
| `lost_inverters` | `unasked-power`, seed 117 | under 3, 3.6% unasked |
| `second_split` | `tiny-outage`, seed 110 | under 3, 6.3% unasked. `OvershootWithoutFaultTest` has 7.0% without it. |
| `last_revision` | `long-stall` | 0.5, 1.6% unasked at worst |
| `forecast_trim` | `real-three-failures`, 20 seeds | `met` 71.3, 65.3%. `each-minimum` delivers 0.6 points more with it, but this family 1.1 ± 0.7 less, and `each-reversal-20s` 1.3 ± 0.7 less. |
| `unwinding` | `real-sharp` | throughput 1.16, 1.23. Five of ten cases of `FightingTest` fail without it. |
| `sparing_revisions` | `real-tiny-pools`, 16 seeds | 0.56, 0.61 commands a unit and second. It adds 0.4 points of stray power. |
| `target_lead` | `real-calm`, 4 seeds | energy error 2.7, 3.1%, which `lab` prints and the gate does not judge |

**A family gains by these, but by only about two standard errors, or less.** They are the first to try on more seeds.

| rule | family | with, without |
| --- | --- | --- |
| `early_reach` | `real-sharp` | 96.4, 95.2% delivered, ± 0.6 |
| `standing_orders` | `late-both-ways` | 99.7, 98.5%, ± 0.8 |
| `abandoned_cost` | `loss-of-coordinators` | 99.8, 99.0%, ± 0.6; 0, 1.2% unasked at worst |
| `few_turns` | `real-calm`, 14 seeds | throughput 1.01, 1.03 |

**Only a test showed a need for these.** The gate has no award, no lost majority and no split, and few of its pools are small.

| rule | test | without it |
| --- | --- | --- |
| `fitted_holds` | `StrayPowerTest`, a lost majority | All seven cases fail, with up to 21% of stray power. |
| `if_heard` | `SilentUnitsMayHearTest` | 6.0% unasked |
| `unread_bound` | `OvershootWithoutFaultTest`, ringing homes | 10.5% unasked |
| `unseen_clearance` | The same, a reversal of 24 units | 3.2% unasked on seed 62. At 16e9e175 it was 3.9% on seed 81. |
| `fall_margin` | The same, a fall after a split | The mean overshoot is 5.7 and 6.6%, for a ceiling of 2.5. |
| `award_clearance` | The same, at an award | Power passes the award by 0.7%, for a limit of 0.5. |
| `rise_margin` | `StrayPowerTest.alsoWithNoQuickUnits` | 1.5% of stray power, for a limit of 1 |
| `close_moves` | `SubstitutionTest`, a uniform fleet | Power is outside the corridor for about 1 s in all four cases. Six families showed nothing. |
| `no_turning_back` | `JumpingTargetTest` | 15 of 300 targets are missed, for a limit of 10. |

**Nothing that was run needs these two, and neither is deleted yet.**

| rule | what was run | why it is still there |
| --- | --- | --- |
| `stillness` | Ten families, `SteadyTargetTest` and `FightingTest`. It saves 0.9 ± 0.2% of the commands over 84 runs, which is under the gate's floor. | It acts in every run, so deleting it draws the luck of all seeded tests anew. That needs the whole gate and the lab's tests, which were not run for it. |
| `sum_bound` | Twelve families, in eight of which it changed no score. The tests of jumps, falls and awards pass without it, with 1,200 runs of jumps among them. | `unread_bound` seems to be the tighter nearly always. But it is the only bound that needs no estimate of any unit, and `unread_bound` has just stopped counting silent units. |

With those two and `unasked_cost` left out together, 66 families on two seeds each delivered 0.09 ± 0.08 points less, and had no more unasked power.

**A wrong guess.** `unasked_cost` looked needless too: in 43 runs of `pool-silent`, for which it was written, nothing changed. Once [substitutes were timed to the holds' ends](worst-case-of-a-move.md), the new family `crowded-outage` needed it.
So a rule that another one hides can become the only guard.

## A tight pool that loses its quick makers

One drill of such a pool fell from 78 to 74% in 0.7.0. Its scenario is not in this repository. It can hardly have been `examples/recipes/quick-makers.yaml` as that is written, whose recorded figures are all over 95%.
In the lab that recipe delivers 97.3% at c9e884a3, with all 60,000 units and its own seed. It [delivered 97.6%](earlier-figures.md#delivery) in drills of 0.4.0 or earlier. Its 21 misses are 12 at the instant of a loss, and 9 of slow cover.

The two families that are most like it did not fall by such an amount either. These are the gate's stored means of ten seeds:

| delivered, % | 0.6.0 | 0.7.0 | 445bcf6e |
| --- | --- | --- | --- |
| `loss-of-quick-makers`, which is that recipe with 800 units | 95.8 | 97.4 | 97.5 |
| `loss-of-makers`, in which four of five losses are trips | 83.4 | 83.1 | 83.3 |

Twenty-seven rules were left out of both in turn, on six seeds. Only these moved delivery by a point or more:

| points gained by leaving out | `loss-of-quick-makers` | `loss-of-makers` |
| --- | --- | --- |
| `await_hold_end` | −14.1, with up to 13% unasked | **+6.5**, with up to 9% unasked |
| `reserve` | −2.3 | −4.5 |
| `slow_first` | −2.0 | −3.1 |
| `trip_hedge` | under 0.3 | −1.2 |

So one rule costs such a pool anything: waiting for the holds of units that have tripped unreported. It dates from before 0.7.0, and no form of it can tell a trip from a failed link.
The bounds and margins of 0.7.0 (`load_bound`, `sum_bound`, `fall_margin`, `rise_margin`) cost under 0.3 points. The drill's fall is not reproduced. Changes to the estimate cannot be left out in this way, and were not tried.

## The sizes of a small pool

Ten constants in seven files said when a pool is small. `PoolSizes` now has seven, each named for its purpose. The three of 150 units became `SMALL`, and the two of 60 became `TINY`. Those with different values were not unified, since each would need a run of the gate.
Constants of single units' estimates, and of the solver, stay beside their code. `rig/same-traces` showed all of that and the split of `Coordinator` to be exact, on 16 traces.
