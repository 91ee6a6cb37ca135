# The lab as a gate

## The problem

The planner is about to be rewritten rule by rule, and nothing said whether a change made it worse. Lab tests each pin
one seed. Raising 49 constants by 1% failed 3 of 108 of them, and none ran most of the 74 families. The lab also scored
"needless notices", which leaves out alarms that promise 3 calls for and a control room still hears.

## What was built

- False alarms and unalarmed misses, in one class that the checker and the lab share.
- Late and coarse energy counters in the simulator. Its counters had been perfect, and the new alarm rule leans on them.
- Six families: two kinds of counter, and real hardware with late counters, with shards, in tiny pools and in a fall to zero.
- `tidewell gate`: 80 families on ten seeds against `rig/lab/baseline.csv`. It takes 51 processor minutes.

## Options for the comparison

| option | verdict |
| --- | --- |
| Each run equal to its stored one | It fails on any change. It is still the right test for a change that should alter nothing: compare the `--out` files. |
| A fixed limit for each family | Families' spreads differ a hundredfold, and 800 limits would be kept by hand. |
| Unpaired means, so that any seeds could be held against the baseline | A seed also draws the fleet and the signal, and pairing takes that spread out. For fresh seeds a baseline is written on the older commit. |
| **Paired differences, by their standard error and a floor** | Chosen. Four errors for a family, since there are 800 such comparisons. Three over all families, which catches a small loss everywhere. |

Silent misses and false `met` are absolute. The first baseline had none in 800 runs. Unalarmed misses are held to the baseline,
which had 3, all in `real-trips`.

## Calibration, and a wrong guess

A change that should mean nothing must pass. So 49 constants of the estimator were raised by 0.1%, and the gate was run on that.

| | baseline | 0.1% off |
| --- | --- | --- |
| delivered, % | 96.83 | 96.76 |
| false alarms, % | 10.68 | 10.56 |
| mean of the runs' overshoot, % | 0.29 | 0.43 |
| means that counted as worse | | 0 of 810 |

The first rule for overshoot was a ceiling on each family's worst run: twice the baseline's, plus ten points. **That failed this harmless
change twice**, with 30% in `tiny-pools` and 20% in `polled-cloud`. Rare wild overshoots are a fault of the planner (P4), and which seed
shows one is luck. The rule now counts runs over 10%: three more in a family fail, or five more in all. Those counts were chosen after this trial, in which
`tiny-pools` went from 0 to 2, and all families from 3 to 6. So one or two new wild runs pass unseen, and only more seeds can show them.

The gate's power against real losses was tested only on made-up runs, in `GateTest`. The calibration is one trial.

## The second baseline

The one judge and the rule for "on track" passed the first baseline, and were stored so that their gain cannot be lost unseen.

| mean of 800 runs | first | second |
| --- | --- | --- |
| false alarms, % | 10.68 | 1.09 |
| delivered, % | 96.83 | 96.78 |
| overshoot, % | 0.29 | 0.35 |
| unalarmed misses in all | 3 | 9 |

The last row is worse, though within the gate's floor, and the new baseline now allows it. See [N30](../bugs/N30-misses-with-no-alarm.md).

## A limit of 1.5 points

**Problem.** With `Ringing`, `Clearance`, `Settling` and `Hedge` switched off, `each-ringing` fell from 100 to 93.5%, and the gate passed. The loss fell unevenly on the seeds, so its
standard error was 1.8 points, and four of those hid it. Run again on 0.7.0, that change loses the same 6.5 points, which the limit refuses.

**Luck** was measured in two ways on 0.7.0, with ten seeds each. The 32 families whose seeds differ by a point or more ran again with other sync and election times. And all families were held against
the stored baseline, which was some commits older, so that this part includes small real changes. A paired difference has a standard deviation of about 5 points in `unasked-power`,
up to 4.4 in `real-three-failures`, up to 3.1 in `real-sharp`, and under 1 in most families.

The rates below are for the families' rules on delivery alone. They come from drawing those differences again, 1,500 times for a false failure, and not from whole runs of the gate.

| option | fails by luck, % | misses an even loss of 2 points in a noisy family, %: mean, worst | the same of 3 points | misses 6.5 points that three seeds in ten bear, % | runs |
| --- | --- | --- | --- | --- | --- |
| Four standard errors alone | 0.3 | 44, 97 | 23, 86 | 99 | 900 |
| The limit, with ten seeds | 30 | 16, 36 | 2, 14 | 3 | 900 |
| **The limit, with 20 to 120 seeds in 14 noisy families** | 0.7 | 4, 18 | 0.1, 1 | 3 | 1,280 |

The numbers of seeds were chosen from the same differences, so 0.7% is likely too low. The luck of the three `kept-*` families has not been measured, and the seeds of `kept-behind-an-api` differ by 3 points.
Adding seeds only while a family is undecided would cost less, but the baseline would need all of them anyway. It was not built.

## The timing of elections

The lab elects in 0.2 to 0.42 s. In drills a successor could plan 0.13 to 0.17 s after a kill, and 0.6 to 0.9 s after a silence. That timing was tried on 0.7.0: 130 to 170 ms and three round trips,
and after a silence first the follower's patience of 0.4 s or, two times in three, 0.8 s. Only families with node faults can differ.

| ten paired seeds | delivered, %: the lab's timing, real timing | false alarms, % |
| --- | --- | --- |
| `failover` | 100, 100 | 0.5, 0.5 |
| `three-failures` | 96.9, 96.9 | 0.9, 0.9 |
| `loss-of-coordinators` | 99.9, 99.9 | 6.8, 6.7 |
| `real-blinks` | 99.3, 99.3 | 3.8, 3.8 |
| `real-shards` | 99.6, 99.6 | 0.4, 0.2 |
| `real-everyday` | 99.6, 99.8 | 0, 0 |
| `real-failovers` | 94.4, 94.3 | 11.2, 12.1 |
| `real-three-failures` | 93.1, 95.1, with a standard error of 1.4 | 0.5, 1.2 |

It costs no delivery that ten seeds can show, probably because the fence's wait is longer than either election. It came in with [the work on failovers](failover-at-no-cost.md). At first it was left out, since only six of the lab's test classes with node faults, about a third, were run to their end with it. Those passed.
It is needed before that wait is shortened.

## The baseline of 0.8.0

13bdd416 was held against 0.7.0, on the same seeds and with the same timing. `real-three-failures` was compared on 30 of its seeds, and `unasked-power` on 62. No family delivers over 1.5 points less, and
the mean of the families went from 95.87 to 95.86%. None of the 1,280 runs has a silent miss or a false `met`.

Eight families have less `met`, and the baseline now allows that. In each a maker or the whole pool falls silent, and [N49](../bugs/N49-unasked-power-not-yet-read.md)'s rule withholds `met` meanwhile. For two of them that was shown by taking out the part on quiet makers, at c9e884a3. `blinks` then goes from 65.0 to 88.9% on four seeds, and `real-three-failures` from 69.6 to 74.4% on ten. Each is its whole fall. The wait for late meters costs neither any `met`.

| family | `met` before and now, % |
| --- | --- |
| `blinks` | 88.9, 64.1 |
| `period-4s` | 96.3, 86.7 |
| `maker-outage` | 96.9, 89.1 |
| `far-away` | 95.6, 88.4 |
| `maker-trip` | 100, 92.7 |
| `three-failures` | 98.1, 92.1 |
| `real-three-failures` | 76.4, 71.7 |
| `tiny-outage` | 94.9, 91.0 |

Nine runs have over 3% of unasked power. **Seed 2 of `pool-silent` is new, with 4.5% for 1.0%, and is not traced.** The others have the same figure in 0.7.0: `each-setpoint-step` 26 (4.9%),
`unasked-power` 76, 117 and 119 (3.4 to 3.9%), `pool-silent` 10 (3.6%), `each-meter-1s` 1 and `heard-blind` 3 (3.5%), and `each-sleep` 10 (3.0%).

The baseline allows three more falls:

- `loss-in-a-tight-fleet` has 4.5 points less `met`. Its units fall silent too, so the same rule is the likely cause.
- False alarms in `real-late-counters` rose by 6.2 points. The middle of a proof's bounds had counted its doubts as readings, and c2675ec7 took them from 6.6 to 2.9%.
- `polled-cloud` delivers 0.7 points less, and `each-setpoint-step` and `each-reversal-20s` 0.5. That is under half of the gate's limit, and was not traced.

At 6d4226f0, with `real-sharp` and `real-tiny-pools` starting cold, no family delivers 0.5 points less than this baseline, has 3 points less `met`, or has 2 points more false alarms.

## The baseline with the bound on unread orders

c99df1d2 passed the baseline before it, on 1,310 runs, with no silent miss and no false `met`. `real-shards` was stored one change later. The mean of the families went from 95.85 to 95.91% delivered.
Eight runs had over 3% of unasked power, and none has. The worst are `each-setpoint-step` 15 (2.96%) and `pool-silent` 2 (2.8%).
That leaves out `slow-units-alone`, which has about 100% in both baselines. The measure excuses lateness for 12 s, and those targets have far longer deadlines.

These families moved by over half a point. The causes are likely ones: only that of `all-slow-sharp`, and that of `real-tiny-pools`, were shown by taking the rule out.

| family | delivered, before and now, % | cause |
| --- | --- | --- |
| `all-slow-sharp` | 80.2, 84.7 | The margin after a rise waits until the next target is overdue. |
| `each-setpoint-step` | 92.7, 93.5 | Not traced |
| `large-one-way-in-steps`, `long-stall`, `loss-in-a-tight-fleet` | 0.6 more each | Not traced |
| `each-gap-10s` | 99.7, 99.1 | A load against the target that cannot be changed now counts as [unread](worst-case-of-a-move.md). |
| `real-tiny-pools` | 97.0, 95.9 | That bound costs 1.2 ± 0.5 points on eight fresh seeds, and takes their worst unasked power from 2.6 to 0.9%. |
| `each-reversal-20s` | 93.8, 92.5 | The load of units that seem to stand may not go to others ([P220](../bugs/P220-late-within-the-bound.md)). |

On fresh seeds from 7001, with known kinds and a sharp signal, 40 real units deliver 73.0% in 60 runs, and 120 deliver 88.8% in 30. One of the 60 gave 3.0% unasked, which is just at the limit, and was not traced.

This baseline also allows these falls, against the one before it:

| what | before, now | cause |
| --- | --- | --- |
| `met` in `each-meter-1s` and `each-meter-2s`, % | 100, 94 | Four points are [N184](../bugs/N184-a-lag-shown-by-the-reading-itself.md): a register with no enrolled lag proves nothing beside a surprising reading. The rest is not traced. |
| `met` in `real-three-failures`, % | 71.8, 68.0 | Not found. On 24 seeds the fall is 3.6 points, and none of these wins back more than 0.9: no bound on unread orders, no bound on trades, a cold start, or undoing the proof's changes of 1ced2ef5 or 0740748d. N184's rule does not act here. |
| Unalarmed misses in all runs | 13, 18 | Thirteen, for ten before, are one event of `real-late-counters`: a tenth of the units stop following, and power is off for 4.1 to 6.3 s before the late counters bring it back. The measure counts from 4 s, so small shifts decide. Two more are such lapses with an alarm after 4.1 and 4.6 s. Two are misses by 1.7 and 1.8 bands, of which one was [N220](../bugs/N220-a-path-that-seemed-to-reach.md), and the other had its alarm with its readings. One, in `all-slow-sharp`, is not traced. |

`met` in `real-sharp` seemed to have fallen from 0.7.0's 78.0 to 73.5%, and had not. The first figure is of ten seeds and the second of fifty. On the same ten it is 78.9%.

## Two falls that only the whole gate showed

[N220](../bugs/N220-a-path-that-seemed-to-reach.md)'s rule had been judged on 800 recorded runs and on 260 of the gate's, and seemed to cost 0.03 points of false alarms. The other families showed two large falls, and switching the rule off showed each to be its own.

| false alarms, % | baseline | with the rule | mended by |
| --- | --- | --- | --- |
| `real-tight-outage` | 2.2 | 5.1 | c74beaed |
| `weak`, which has no fault | 0 | 41 | 5838511a |

So a change to the verdicts needs every family, if only on two seeds. No lower baseline was stored.

At faee0f06 the 380 runs of `real-*`, `loss-*` and `crowded-outage` pass it. Of the other families, 390 runs were made, with at least two seeds of each but `slow-units-*`, and none had a silent miss or a false `met`.
The largest fall is in `outage-in-steps`, and is under the limit: 1.1 ± 0.6 points on the first ten of its twenty, where all twenty lost 0.55 at 709c19a9. It was not traced.

## The smaller falls against 0.7.0

These are the other falls of the stored baseline against d09c1768's, on the seeds that both have: over 0.5 points of delivery, or 2 points of `met`.

| family | fall, points | cause |
| --- | --- | --- |
| `real-sharp` | 0.9 of delivery | Not traced. |
| `each-reversal-20s` | 1.8 of delivery in all | 1.3 are explained above. The earlier 0.5 are not traced. |
| `loss-in-a-tight-fleet`, `real-everyday`, `real-outages` | 4.0, 2.7 and 2.5 of `met` | Probably the rule for a silent maker, as in `blinks`. That was not shown for these three. |

## After 0.8.0

Two families are stored anew, and all others keep the rows of 0.8.0.

| family | change | cause |
| --- | --- | --- |
| `crowded-outage` | Delivery falls from 97.0 to 95.3%. | Small pools keep the hard bound while a large load is out of reach ([P307](../bugs/P307-one-unit-of-a-tiny-pool.md)). |
| `slow-units-alone` | Unasked power falls from about 100%. | It is scored by the pool's own deadline (P306). That is a change of the score, and no gain. |

In `slow-units-alone`, delivery also falls from 99.90 to 99.83%, overshoot rises from 0.3 to 1.3%, and false alarms from 7.5 to 7.8%. That came with the mends of slow units ([S312](../bugs/S312-a-takeover-restarted-the-two-minutes.md)), and was not traced to one of them.
Seventeen other families deliver 0.15 to 0.9 points less, which the gate allows, and `large-one-way-in-steps` falls most. The bound on unasked power is the likely cause, which was not shown for each.
