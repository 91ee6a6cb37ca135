# The planner against a plain split and an oracle

```
./tidewell lab --planners first,proportional,tidewell,oracle --seed 201 --seeds 2
```

This is the lab at c2f4d8a, in virtual time: 6,000 units in 6 pools (720 in 12 for the tiny families), with synthetic
signals and seeds that nothing was tuned on. Most rows have 660 targets, so one miss is 0.15 points. The `baseline` column is
the planner of that tag (33c0da5), compiled against the same lab. It was already the forecasting planner. The last two columns
are this planner's.

## Delivery rate, in percent

| family | first planner | proportional | `baseline` | this planner | oracle | worst pool | needless notices |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 99.85 | 99.85 | 100.00 | 100.00 | 100.00 | 100.0 | 0.0 |
| sharp | 48.48 | 48.03 | 100.00 | 100.00 | 100.00 | 100.0 | 0.8 |
| maker-outage | 96.97 | 93.48 | 100.00 | 100.00 | 100.00 | 100.0 | 1.8 |
| outage-in-steps | 45.15 | 39.85 | 98.79 | 98.79 | 100.00 | 96.4 | 4.1 |
| share-silent | 96.36 | 93.03 | 100.00 | 99.70 | 100.00 | 96.4 | 2.3 |
| one-way | 78.33 | 71.97 | 99.70 | 100.00 | 100.00 | 100.0 | 2.3 |
| delay | 73.48 | 68.33 | 100.00 | 100.00 | 100.00 | 100.0 | 0.9 |
| maker-trip | 91.97 | 95.76 | 97.42 | 97.27 | 97.88 | 96.4 | 1.7 |
| share-trip | 92.12 | 95.61 | 95.00 | 95.00 | 97.73 | 94.5 | 0.2 |
| drain | 94.55 | 94.55 | 97.73 | 97.73 | 97.88 | 96.4 | 0.0 |
| derate | 93.33 | 92.88 | 97.42 | 97.42 | 97.88 | 96.4 | 0.0 |
| frozen-running-empty | 100.00 | 100.00 | 100.00 | 100.00 | 100.00 | 100.0 | 0.0 |
| hidden-drain | 50.45 | 50.61 | 96.97 | 96.97 | 97.12 | 96.4 | 0.0 |
| failover | 99.85 | 99.85 | 100.00 | 100.00 | 100.00 | 100.0 | 1.1 |
| three-failures | 54.24 | 53.64 | 97.27 | 97.42 | 97.73 | 96.4 | 0.9 |
| slow-sharp-flapping | 30.30 | 26.67 | 99.09 | 98.94 | 100.00 | 92.7 | 4.9 |
| blinking-cloud | 94.09 | 85.61 | 99.70 | 100.00 | 100.00 | 100.0 | 2.1 |
| all-slow | 78.94 | 78.64 | 100.00 | 100.00 | 100.00 | 100.0 | 0.2 |
| all-slow-sharp | 12.58 | 13.33 | 87.27 | 85.30 | 86.52 | 76.4 | 6.2 |
| far-away | 79.85 | 78.33 | 100.00 | 100.00 | 100.00 | 100.0 | 3.8 |
| weak | 55.15 | 54.55 | 100.00 | 100.00 | 99.85 | 100.0 | 1.1 |
| tight | 99.24 | 94.24 | 100.00 | 100.00 | 100.00 | 100.0 | 0.6 |
| tight-sharp | 40.61 | 41.21 | 99.70 | 99.70 | 99.70 | 96.4 | 1.1 |
| shortfall | 66.67 | 66.36 | 74.55 | 74.55 | 74.85 | 74.5 | 0.2 |
| heard-blind | 71.97 | 69.55 | 95.30 | 94.70 | 100.00 | 90.9 | 1.3 |
| tiny-pools | 51.67 | 51.97 | 99.70 | 98.79 | 99.62 | 94.5 | 5.1 |
| tiny-outage | 97.12 | 95.53 | 99.55 | 99.17 | 99.92 | 94.5 | 3.4 |
| period-1s | 72.88 | 73.11 | 100.00 | 100.00 | 100.00 | 100.0 | 0.5 |
| period-4s | 92.28 | 88.27 | 100.00 | 100.00 | 100.00 | 100.0 | 0.9 |
| bad-instruments | 81.06 | 80.45 | 100.00 | 100.00 | 99.85 | 100.0 | 7.1 |
| stalls-up | 91.82 | 77.88 | 90.30 | 94.09 | 100.00 | 87.3 | 1.3 |
| stalls-down | 97.88 | 98.18 | 91.06 | 95.76 | 99.85 | 90.9 | 0.0 |
| pool-silent | 53.03 | 51.36 | 60.76 | 60.91 | 62.42 | 58.2 | 3.7 |
| long-stall | 67.27 | 64.39 | 82.42 | 86.82 | 87.73 | 83.6 | 0.0 |
| all | 74.66 | 72.97 | 96.13 | 96.35 | 97.15 | 58.2 | 1.9 |

This planner had no silent miss, and a `short` notice for every impossible target. The first planner had 23 silent misses, and
the proportional one 51.

The goal was at most half the proportional split's misses in every family. It is not met in five:

| family | why |
| --- | --- |
| maker-trip, shortfall, pool-silent | The oracle does not meet it either. The power is gone before any substitute can move, or is not there. |
| share-trip | Worse than the proportional split, which takes every silence for a trip and pays for that in share-silent. |
| stalls-down | Worse too. The plain split has longer holds and does not react, which is right for a brief stall on a flat target. |

## Energy error in percent, and throughput

| family | first planner | proportional | `baseline` | this planner | oracle |
| --- | --- | --- | --- | --- | --- |
| calm | 2.11, 1.000 | 2.15, 1.000 | 1.27, 1.037 | 1.09, 1.051 | 1.10, 1.047 |
| sharp | 13.68, 1.022 | 13.73, 1.022 | 7.99, 1.099 | 7.86, 1.149 | 7.88, 1.147 |
| maker-outage | 2.86, 1.000 | 3.39, 1.000 | 1.56, 1.049 | 1.36, 1.071 | 1.37, 1.065 |
| share-trip | 3.52, 1.000 | 3.11, 1.000 | 2.03, 1.049 | 1.86, 1.072 | 1.50, 1.065 |
| drain | 3.28, 1.000 | 3.32, 1.000 | 1.71, 1.047 | 1.50, 1.069 | 1.47, 1.064 |
| three-failures | 8.73, 1.001 | 8.33, 1.001 | 1.89, 1.050 | 1.68, 1.072 | 1.49, 1.065 |
| slow-sharp-flapping | 18.60, 1.039 | 19.68, 1.039 | 9.22, 1.155 | 8.95, 1.175 | 8.59, 1.122 |
| tight | 2.80, 1.000 | 3.03, 1.000 | 1.64, 1.048 | 1.50, 1.063 | 1.45, 1.065 |
| all | 7.82, 1.005 | 8.08, 1.005 | 4.74, 1.059 | 4.52, 1.078 | 4.44, 1.075 |

## A real signal

PJM RegD, seeds 301 to 305, 1,650 targets a row:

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
| stalls, and most of a pool unheard | 4 to 6 | Nobody knows which commands arrive, and the pool is steered without feedback. |
| a trip of a random share | 2.7 | It looks like lost messages until the holds end. |
| an outage during a step | about 1 | Near zero the band is 0.3% of the sold power, and silent units cannot be metered. |
| other sudden losses | 0.2 to 0.6 | A report takes up to half a second. |

A fleet of only slow units on a sharp signal loses 15%, and the oracle as much. That is steering: a tier is treated as one
battery, its units reach their ramp limits at different times, and overdrive then overshoots.

## After the table

When a maker's uplink failed just as a large step was sent, its units obeyed a command that was presumed lost, and were not
told otherwise for 1.4 s. A maker that is quiet as a whole is now told at once. With 40% of the units hit that way, overshoot
fell from 124% to 3%, and delivery rose from 97.6% to 99.3%.

Later changes are in [substitution](substitution.md). Over all 37 families, with 3,000 units and seeds 501 and 502, the planner
at 4adbbf0 delivers 96.52%, against 95.99% at d992547. Neither had a silent miss. Nearly all of the gain is in `stalls-up` and
`blinks`. The largest losses are `heard-blind` (94.70% to 94.09%) and `stalls-down` (95.76% to 95.30%), of 4 and 3 targets.
