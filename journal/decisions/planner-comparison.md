# The planner against a plain split and an oracle

```
./tidewell lab --planners proportional,tidewell,oracle --seed 901 --seeds 2
```

This is the lab with the planner of 924bdbf, in virtual time: 6,000 units in 6 pools (720 in 12 for the tiny families), with synthetic
signals and seeds that nothing was tuned on. Most rows have 660 targets, so one miss is 0.15 points. The `baseline` column is
the planner of that tag, run in the same lab. It was already the forecasting planner. The last two columns are this planner's.

## Delivery rate, in percent

| family | proportional | `baseline` | this planner | oracle | worst pool | needless notices |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 100.00 | 100.00 | 100.00 | 100.00 | 100.0 | 0.0 |
| sharp | 51.36 | 100.00 | 100.00 | 100.00 | 100.0 | 0.6 |
| maker-outage | 92.58 | 99.85 | 100.00 | 100.00 | 100.0 | 1.4 |
| outage-in-steps | 41.21 | 100.00 | 100.00 | 100.00 | 100.0 | 3.6 |
| share-silent | 93.03 | 99.85 | 100.00 | 100.00 | 100.0 | 1.4 |
| one-way | 73.03 | 99.85 | 100.00 | 100.00 | 100.0 | 1.4 |
| delay | 71.67 | 99.85 | 100.00 | 100.00 | 100.0 | 0.9 |
| late-reports | 84.85 | 75.91 | 99.70 | 100.00 | 96.4 | 0.2 |
| late-both-ways | 89.24 | 89.24 | 97.27 | 100.00 | 96.4 | 0.0 |
| maker-trip | 95.30 | 97.27 | 97.27 | 97.88 | 96.4 | 1.6 |
| share-trip | 95.61 | 95.30 | 95.00 | 97.88 | 94.5 | 0.0 |
| drain | 95.15 | 97.42 | 97.42 | 97.42 | 96.4 | 0.0 |
| derate | 94.09 | 97.27 | 97.27 | 96.97 | 96.4 | 0.0 |
| frozen-running-empty | 100.00 | 100.00 | 100.00 | 100.00 | 100.0 | 0.0 |
| hidden-drain | 54.39 | 97.12 | 97.27 | 97.12 | 96.4 | 0.0 |
| failover | 100.00 | 99.70 | 100.00 | 100.00 | 100.0 | 1.7 |
| three-failures | 55.61 | 97.12 | 97.42 | 97.58 | 94.5 | 1.1 |
| slow-sharp-flapping | 27.27 | 100.00 | 99.70 | 99.55 | 96.4 | 3.8 |
| blinking-cloud | 84.55 | 99.85 | 100.00 | 100.00 | 100.0 | 2.1 |
| all-slow | 69.24 | 100.00 | 100.00 | 100.00 | 100.0 | 0.0 |
| all-slow-sharp | 19.24 | 88.64 | 87.88 | 88.64 | 80.0 | 6.0 |
| far-away | 77.27 | 99.85 | 99.85 | 100.00 | 98.2 | 2.4 |
| weak | 50.00 | 100.00 | 100.00 | 100.00 | 100.0 | 0.6 |
| tight | 93.94 | 100.00 | 100.00 | 100.00 | 100.0 | 0.9 |
| tight-sharp | 41.06 | 100.00 | 100.00 | 100.00 | 100.0 | 0.6 |
| shortfall | 67.73 | 74.55 | 74.55 | 74.85 | 74.5 | 0.0 |
| derate-to-the-limit | 96.36 | 91.21 | 91.06 | 92.12 | 89.1 | 0.0 |
| large-one-way-in-steps | 27.73 | 98.33 | 99.39 | 100.00 | 96.4 | 5.2 |
| heard-blind | 68.64 | 95.45 | 95.30 | 100.00 | 92.7 | 1.1 |
| tiny-pools | 57.88 | 99.47 | 98.86 | 99.62 | 90.9 | 5.7 |
| tiny-outage | 96.06 | 99.55 | 99.85 | 99.92 | 98.2 | 3.7 |
| period-1s | 70.00 | 100.00 | 100.00 | 100.00 | 100.0 | 0.7 |
| period-4s | 82.41 | 99.69 | 100.00 | 100.00 | 100.0 | 1.5 |
| bad-instruments | 85.61 | 100.00 | 100.00 | 100.00 | 100.0 | 9.1 |
| stalls-up | 78.64 | 91.52 | 99.24 | 100.00 | 98.2 | 1.7 |
| blinks | 74.85 | 84.70 | 99.09 | 100.00 | 94.5 | 9.2 |
| stalls-down | 96.82 | 90.45 | 99.39 | 100.00 | 96.4 | 0.0 |
| pool-silent | 53.33 | 61.36 | 61.21 | 62.27 | 58.2 | 6.9 |
| long-stall | 64.24 | 82.42 | 87.73 | 93.48 | 81.8 | 0.0 |
| all | 73.56 | 95.23 | 96.85 | 97.44 | 58.2 | 2.0 |

`failover` was run again once the lab taught a cold successor the units' responses, as a cluster does. Untaught it delivered 98.79%, and `all` counts that.

This planner had no silent miss, and a `short` notice for every impossible target. The proportional split had 78 silent misses.

The goal was at most half the proportional split's misses in every family. It is not met in six:

| family | why |
| --- | --- |
| drain, shortfall, pool-silent | The oracle does not meet it either. The power is gone before any substitute can move, or is not there. |
| maker-trip | The oracle just meets it. A silence takes half a second to notice. |
| share-trip | Worse than the proportional split, which takes every silence for a trip and pays for that in share-silent. |
| derate-to-the-limit | Worse too, as is the oracle. Every unit's limit falls alike, and this planner [loads units by their energy](steering.md#even-load-against-even-charge). |

## The planner of ee094f3

All 39 families, with no silent miss and a `short` notice for every impossible target. The changes are in [substitution](substitution.md).

| seeds | before | ee094f3 |
| --- | --- | --- |
| 901 and 902 | 96.86% at 6305e25 | 96.95% |
| 7001 to 7003 | 96.71% at 6305e25 | 96.82% |
| 8101 to 8103, run only once the code was final | 96.82% at 0.2.0 | 96.87% |

`heard-blind` gained 1.1 to 1.3 points on each. `blinks` lost 0.8 and 0.4 on the first two. `share-trip` (95.0%) and `derate-to-the-limit` (91.1%) did not improve.

## Energy error in percent, and throughput

| family | proportional | `baseline` | this planner | oracle |
| --- | --- | --- | --- | --- |
| calm | 3.59, 1.000 | 2.05, 1.048 | 1.52, 1.035 | 1.56, 1.044 |
| sharp | 12.98, 1.022 | 7.66, 1.093 | 7.58, 1.115 | 7.66, 1.142 |
| maker-outage | 3.15, 1.000 | 1.44, 1.037 | 1.14, 1.041 | 1.15, 1.041 |
| share-trip | 2.87, 1.000 | 1.91, 1.038 | 1.64, 1.042 | 1.28, 1.041 |
| drain | 3.01, 1.000 | 1.59, 1.037 | 1.26, 1.042 | 1.26, 1.040 |
| three-failures | 7.97, 1.000 | 1.77, 1.039 | 1.43, 1.044 | 1.25, 1.042 |
| slow-sharp-flapping | 18.96, 1.037 | 8.89, 1.154 | 8.67, 1.135 | 8.36, 1.100 |
| tight | 2.77, 1.000 | 1.51, 1.038 | 1.17, 1.043 | 1.16, 1.042 |
| all | 7.62, 1.005 | 4.52, 1.058 | 3.95, 1.056 | 3.82, 1.059 |

## The eight cases of the goals

Five runs of each in the lab at 3707b8e, with 9,000 units in 12 pools, for 100 s (120 s for the three failures). The runs differ in their signals (RegD twice, RegA, German
aFRR, synthetic) and in the faults' times. They share one fleet, and those of the slow case share their signal too. Three of them were used to tune the slow units' base. None had a silent miss.

| case | goal | delivered, mean and worst | also | needless notices |
| --- | --- | --- | --- | --- |
| no events | 99.9% | 100, 100 | | 0% |
| a maker silent, twice | 99%, overshoot under 1% | 99.9, 99.8 | overshoot 0.5% at worst | 2.2 to 7.0% |
| 15% trips or is drained, twice | back within 4 s | 93.9, 89.3 | 1.0 to 1.3 s for a maker's trip or a drain, 3.8 to 3.9 s for a random share's trip | 0 to 4.0% |
| frozen reports, running empty | no avoidable miss | **99.5**, 99.4 | The misses that were traced were one large unit's random silence in a small pool. | 0.2% |
| the three failures | 97.5% | **97.3**, 96.4 | The drain costs each pool one target, or two if its cover runs into the next. | 0 to 2.4% |
| 40% slow, sharp, flapping and one-way | 95% | 99.4, 99.3 | | 10 to 12% |
| 15% more power than the target | 99% | 99.9, 99.6 | | 0.2 to 1.5% |
| one pool that cannot deliver | a `short` notice for each | 97.4, 97.4 | all 53 impossible targets got one | 0 to 0.4% |

## A real signal

An earlier planner (c2f4d8a) on PJM RegD, seeds 301 to 305, 1,650 targets a row:

| family | delivered | worst pool | longest outside | needless notices |
| --- | --- | --- | --- | --- |
| calm | 100% | 100% | 0 s | 0% |
| maker-outage | 100% | 100% | 0 s | 1.9% |
| maker-trip | 97.09% | 96.4% | 1.4 s | 2.1% |
| share-trip | 94.79% | 94.5% | 4.2 s | 0.2% |
| drain | 97.39% | 96.4% | 1.2 s | 0.2% |
| frozen-running-empty | 100% | 100% | 0 s | 0% |
| three-failures | 97.03% | 94.5% | 1.8 s | 1.5% |
| tight | 100% | 100% | 0 s | 0.8% |
| failover | 99.88% | 98.2% | 1.2 s | 1.2% |

The three failures stay under the goal of 97.5%. Their drain takes a fifth of the power in an instant, which spoils one or two
of a pool's 55 targets whatever is done. The oracle has 97.7% on the synthetic signal.

## On a real cluster

One run each, with 60,000 units and 3 nodes on a shared 32-core machine. All five promises held, with no silent miss.

| scenario | commit | delivered | overshoot | needless notices |
| --- | --- | --- | --- | --- |
| RegD for 150 s; a maker outage at full activation, a paused and a killed coordinator | 01b13fc | 100% | 0% | 1.7% |
| 40% slow units, a sharp signal, flapping and one-way links | dfb1263 | 99.3%, worst pool 93.3% | 0.9% | 5.5% |

## Where the gap to the oracle is

The oracle is this planner told the truth, so the gap is the cost of not knowing. It says nothing of better steering.

| gap | points | cause |
| --- | --- | --- |
| a whole pool late by seconds | 6 | The holds run out before [a wider window](late-links.md) gets a command through. |
| most of a pool unheard | 5 | It is steered without feedback. |
| a trip of a random share | 3 | It looks like lost messages until the holds end. |
| links late by nearly the fence window | 3 | Nobody knows which commands were applied. |
| other sudden losses | under 1 | A report takes up to half a second. |

A fleet of only slow units on a sharp signal loses 12%, and the oracle as much. That is steering: a tier is treated as one
battery, its units reach their ramp limits at different times, and overdrive then overshoots.
