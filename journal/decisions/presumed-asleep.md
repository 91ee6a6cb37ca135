# An idle home is presumed asleep

## The problem

At full size, 671 of 2,617 misses came in the first 30 s. In the lab a cluster that knew its [kinds of hardware](kinds-in-the-catalog.md) lost few of those.
So the plan was to measure each kind's response with test loads, before the first target.

## What the knowledge is worth, part by part

**That plan was a wrong guess.** Pools were given only a part of what the catalog has. These are 186 pools in the sizes of `crowded-sites` (7,500 real units in 62 pools, seeds 201 to 203).

| the pools know | delivered from 10 to 14 s, % | from 10 to 30 s |
| --- | --- | --- |
| Nothing | 80.4 | 92.6 |
| All of the quick kinds | 80.1 | 92.5 |
| All responses, but not who sleeps | 90.6 | 95.0 |
| **Only who sleeps, and for how long** | **90.3** | **96.4** |
| Everything | 95.7 | 97.4 |

A home with no load or sun is asleep, and needs 20 to 30 s to start. A new planner gave it a share of the first target, and its late meter showed the lack 5 s later.
A test load would need those 20 s to find that out. But which units are idle is in their first report.

## The options

| option | verdict |
| --- | --- |
| Give idle units no load while the others are enough | Not built. They would never show their sleep, and would not be ready when a high target needs them. |
| **Presume that they sleep, and ready them like any sleeper** | Chosen. It adds no path to steering. The presumed 12 s is the lead that a guess at any pause already had. |
| The same with no way out | A pool of dedicated batteries is all idle, and would miss its first targets. So the presumption ends when the pool needs those units, and it then plans as before. |
| The same for prompt meters | Not built. They show a stall within the deadline. |

The figures that people see presume nothing, or a sound idle pool would be called `uncovered`.

## What it gains, by itself

| | before | after |
| --- | --- | --- |
| Those 186 pools, from 10 to 14 s | 80.4 | 93.0 |
| From 10 to 30 s | 92.6 | 97.7 |
| The same with known kinds, from 10 to 30 s | 97.4 | 98.1 |
| 80 pools of 60 units, from 10 to 20 s | 82.0 | 94.0 |
| The same, if no unit really sleeps | 93.3 | 94.3 |
| The gate's `real-tiny-pools` | 95.9 | 97.8 |

The gate's other 17 families with late meters moved by less than their noise.
On seed 6, `real-losses` and `real-losses-told` now give 2.1 and 3.0% of unasked power, when a silent maker's holds end later than expected.

**Test.** The lab's `PresumedSleepTest`. `--without presumed_sleep` leaves the rule out.
