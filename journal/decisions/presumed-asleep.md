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
On seed 6, `real-losses` and `real-losses-told` gave 2.1 and 3.0% of unasked power, when a silent maker's holds end later than expected. That was at 45f9ffe4.

With that rule, knowing the kinds gains next to nothing. These are 124 other pools (seeds 211 and 212) over 100 s, with a high target from 50 s and a maker's outage at 60 s.

| | delivered from 10 to 20 s, % | in all |
| --- | --- | --- |
| No presumption | 92.7 | 95.1 |
| **As shipped** | **96.0** | **96.0** |
| The catalog's kinds come at 30 s | 96.0 | 95.9 |
| They are known from the start | 96.6 | 96.0 |

## On real processes

**The aim of 98% from 10 to 14 s is missed.** These drills have a quarter of `crowded-sites`: 7,500 units in 62 pools, on four cores of a busy machine. Each is one run, with 124 targets in each column, so three points are noise.
"After" is 16e9e175, which has other changes too.

| delivered, % | 2 to 6 s | 6 to 10 s | 10 to 14 s | 14 to 18 s | 10 to 40 s |
| --- | --- | --- | --- | --- | --- |
| As the recipe stands, before | | | 81 | 85 | 92.8 |
| After | | | 77 | 90 | 93.2 |
| With 40 s of zero targets first, before | 54 | 69 | 90 | 95 | 96.5 |
| After | 72 | 88 | 91 | 96 | 97.1 |

As the recipe stands, the drill shows no gain, though the lab goes from 92.3 to 96.9% on the very same scenario. A fleet this small does not [rehearse](rehearsal.md), so the nodes meet their first targets with cold code.
In the run after the change they were so short of processor that pools made one revision in 2 s for the first 12 s.

## Test loads before the first target, which are not built

The drill's first target comes 10 s after the simulators start, and 2 s after their units have answered. A move must be read for 10 s, and a sleep takes 20 to 30 s to end. So in a drill no test load could help.

After a longer rest, the best that they could do is to know everything. In 372 pools (seeds 201 to 206), that gives this.

| delivered, % | 2 to 6 s | 6 to 10 s | 10 to 14 s | 14 to 18 s |
| --- | --- | --- | --- | --- |
| As shipped | 35 | 86 | 93.3 | 97.6 |
| All kinds known | 56 | 88 | 96.4 | 96.9 |

That is half a target for each pool, once in a cluster's life, and still under 98%. For it, batteries would move with no order from the operator, under an epoch that is made for the purpose.

## The margins that stood in for that knowledge

**All stay, and the aims of 90 and 96% are missed.** Each row leaves one out. The pools have a sharp signal for 120 s, and know their kinds (seeds from 501, paired).

| without | 120 pools of 40 units | 40 pools of 120 units | why it stays |
| --- | --- | --- | --- |
| Nothing | 76.9% | 86.8% | |
| `unseen_clearance` | +1.5 ± 0.6 | +0.5 ± 0.5 | Six families of the gate did not move. But with it deleted, seed 81 of `OvershootWithoutFaultTest.noJumpBringsUnaskedPower` gave 3.9% unasked. |
| `fall_margin` | +0.2 ± 0.4 | +0.8 ± 0.4 | 13 pools of 40 units overshoot by over 10%, where 8 did. |
| `rise_margin` | 0 | 0 | It acts only once a target is overdue. |
| `unread_bound` | +4.7 ± 0.9 | +1.6 ± 0.9 | Three pools of 40 units give over 3% unasked, and up to 6.4%. With it one does, by 4.1%. |
| The knowledge of kinds itself | -0.8 ± 0.9 | +0.3 ± 0.8 | |

The allowance of 20% for the swing of a kind that is not measured costs a cold start 0.3 points. Without it the worst unasked power of 372 pools rose from 0.4 to 0.7%, and it is there for ringing homes, so it stays too.

**Two kinds of pool do without it,** since the lab's tests failed with it.

| pool | with the presumption | without |
| --- | --- | --- |
| With a long deadline | A later target beyond all units lacked 101 kW, and its first `short` said 80. Units had most likely been left asleep. | 85 kW, and 79 |
| In a split or from one, or with shards at its award | Two splits overshot by 3.2 and 7.1%. After a reversal at the award, 200 sharded pools gave 92.38% of it. | None, and 92.62% together with [a stricter bound](worst-case-of-a-move.md#a-makers-outage-in-small-pools) |

The overshoots were not traced, so their end may be luck. What those pools' first target loses by this was not measured.
Leaving it out in every pool with shards made one that was paused after a fall overshoot by 5.3%, so the exception is no wider. That was not traced either, and these exceptions were chosen on the failing tests' own seeds.

**Test.** The lab's `PresumedSleepTest`. `--without presumed_sleep` leaves the rule out.
