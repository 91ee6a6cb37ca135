# What a node spends on a unit

**Aims.** 80,000 units for each warm core in `./tidewell bench`, 200,000 at full size, a peak of 0.8 GB at 60,000 units, and delivery 10 s after a restart of all. **All four are missed.**

The two builds took turns on 32 vCPU of an AMD EPYC. The bench had 14 of them, and two other drills had the rest. In the runs marked *, the host withheld 290 to 560 CPU-seconds.

| `./tidewell bench` | d09c1768 | 891a79b7 |
| --- | --- | --- |
| thousand units for each warm core | 27.7, 29.4, 23.5* | 37.8, 31.2*, 30.9* |
| peak memory of a node, GB | 1.56, 1.40, 1.43* | 1.19, 1.18*, 1.22* |
| the same, of the two that are not paused | 1.16 to 1.21 | 1.02 to 1.07 |
| delivered, % | 98.2, 98.2, 97.9* | 98.2, 98.2*, 98.2* |
| p99 dispatch away from faults, ms | 31, 29, 66* | 28, 85*, 53* |

Like against like, that is about 30% more units. It includes others' changes between those commits.

No processor time has been gained since, though [pauses and memory fell](collecting.md). In turn on 8 vCPU of a quiet machine, three times each:

| thousand units for each warm core | 32abf83a | 6df65011 |
| --- | --- | --- |
| `./tidewell bench` | 35.6, 38.3, 37.4 | 36.8, 37.7, 36.1 |
| 300 pools of 200 real units, through a kill | 17.8, 19.2, 18.9 | 18.0, 19.5, 17.8 |

Those small pools delivered 98.9, 99.2 and 99.2% before, and 98.8, 99.0 and 98.8% after. From 10 to 30 s they missed 112, 58 and 52 targets, and then 102, 81 and 99.

## What each change gained

| change | by itself |
| --- | --- |
| [No planners on followers](quick-takeovers.md) | About 4 µs a unit-second on nodes with large logs |
| [A sudden loss is judged by turns](../bugs/P70-a-judgement-for-each-report.md) | Up to 1.6 µs in the bench's drill on four cores. Nothing on a node that keeps up |
| `LastRevisionRestraint` reads each unit once, and not in six passes | Revisions and plans of a strained log of 30,000 fell from 3.2 to 1.5 µs a unit-second, with the same plans, outlooks and figures |
| Each slot's newest run of records is in a flat row, which is fetched ahead | `StoredRecords` fell from 0.31 to 0.09 µs, in two different drills. Fetching takes about 0.05 of that back. It gave the old class's answers and snapshots in 1.8 million random steps |
| A heap under 1 GB grows only if markings are 20 s apart, and not 60 | Peaks of 1.21, 1.06 and 1.00 GB, against 1.46, 1.18 and 1.12. Collecting took 0.7 µs against 0.6 |

## Where the time goes, and the floor

120,000 real units in seven logs, on three nodes and four cores of a busy machine, from 35 to 120 s, at 3df2054b. A unit makes about 0.75 reports, 0.24 commands and 0.3 keep-alives a second.
The floors are estimates, from a fetched cache line at 10 ns, a small send at 4.6 µs, SHA-256, and the [instructions of the estimator's rules](one-row.md#the-roofline).

| µs a unit-second, on all three replicas | measured | floor |
| --- | --- | --- |
| estimator | 1.8 | 0.7 |
| survey, split and proof | 2.3 | 0.4 |
| decoding, merging, relaying and keeping reports; entries | 2.2 | 0.8 |
| commands and records | 0.8 | 0.2 |
| sealing | 1.3 | 0.3 |
| sockets, peers, waking and the log | 2.0 | 0.8 |
| collecting, status and the rest | 0.6 | 0.2 |
| **all that** | **11.0** | **3.4** |
| compiling, which ends after some minutes | 3.7 | |

The aim of 5 µs would need every row within half again of its floor. The profile is flat: `send` has 3.4% of that sum, `Motion.swing` 2.5%, and no other method over 2%.
In the bench the compilers took 7 of 27 µs on those cores, since its two minutes end before they do.

**The long way is mostly taken for a reason.** Of 30,000 real units' reports, through an activation, 57% went the short way. Of the rest, two thirds came within 5 s of a new setpoint, and an eighth more within 10 s.
Lessons of the gain and idle units that may fall asleep had 2% of all reports each. A short way for those would save under 0.05 µs.

**Shards' proofs** take 0.14 µs, so their being 2.4 times as many since 57ae8377 costs under 1%.

## What failed, or was left

| idea | result |
| --- | --- |
| `PerMethodTrapLimit=2`, since after 30 s half of the optimiser's time goes to methods that it has compiled before, one of them 14 times | Compiling took 6.8 µs against 7.3, and the whole was no less. |
| No traps at all | Compiling took 5.3 against 7.7. [It costs a tenth for ever](cold-start.md), so it would only flatter a short benchmark. |
| The sampled pace of reports for all pools | Not run again. [It costs delivery](report-pace.md), and real clouds report too seldom to gain much. |
| Rarer censuses, lessons and redrawn paths | Each is 1 to 2%, and changes decisions or figures. Not built. |

Reports are 41% of a warm node in the bench, of which followers have about 8. Sockets and wake-ups are 22%, and a quarter of that is commands to direct units, one write each.
[Slowing the reports of units that stand](report-pace.md#only-units-whose-setpoint-stands) costs delivery, and [cheaper compiling](cold-start.md#can-the-compilers-be-made-cheaper) costs the warm planner.
Streams are 9% of a small pool's cost, at over 40 places. The three largest became loops, which took 2.1% by the profile, and was not timed.

Only fewer events would halve the cost. Nearly all units carry some load at all times, and each loaded unit is renewed, recorded and sealed. Putting a low target on fewer units would change wear and readiness, and was not tried.

**Memory.** Up to 320 MB are live at 60,000 units. Half is bytes, which by estimate are mostly followers' recent reports and the unsealed record. The young generation has 128 MB, and 280 lie outside the heap. That makes 0.73 GB with no room for garbage.
In calm a node that has not rehearsed stays at 0.81 to 0.85 GB.

A paused node peaks 0.14 GB above the others. When it wakes, the reports of its whole pause come within seconds, and its followers keep each for 8 s from then. In a starved drill of 36,000 units, their rings were up to 13% of what it allocated, against 4% before.
It also keeps its planners for 12 s. A smaller ring would change what a successor can prove, and was not tried. [A smaller heap](collecting.md#what-each-change-gained) does not lower that peak.

## A search for structural gains

The next attempt looked only for work that could be removed whole, at 18c182dd. It found [the collector's](collecting.md), and no more. Shares are of the nodes' samples without the compilers, in one drill each.

| lead | what the profile showed | verdict |
| --- | --- | --- |
| The kernel and wake-ups | In 110 small pools, sends are 2.9%, futexes 4.1%, polls 1.8%, reads 1.2% and syncs 1.2%. | Writes, reads and syncs already share rounds. Halving all would gain 6%. |
| HTTP | 4% there, and 3% on a node of the full size with TLS. Most is the drill's own questions, and the stream of notices. | Nothing to remove. |
| Ticks in which nothing has changed | The judge's outlook is 9.5% in small pools, but two thirds of that is the estimator, which reads the tick's reports then. No poll of a pool is over 2.3%, and no other work that repeats is over 1.6%. | Not built. |
| Streams | 7% in small pools, at over 50 places. The largest has 0.5%. | Not built: all would by estimate save 4%, which is within the noise. |
| The compilers | 13% of everything from 30 to 66 s at 500,000 units. JDK 25's cache holds classes, which are in use, and profiles, which [lose](cold-start.md). It holds no compiled code. | It needs a later JDK. |
| Compiled code that is thrown away for lack of use | The JVM's log showed no ageing of code in 150 s. | A wrong guess. |
| The checkpoint | It is 209 bytes a unit, and about 45% of the bytes between nodes, against 35% for reports and 17% for the log. Taking it is 1.7% at full size. | zstd packs it to 56% for 1 µs a unit, which is more than sending it costs on a real network. Renewing it less often would change takeovers, and was not tried. It is the first thing to try where traffic between sites is dear. |

## Cold starts

We had guessed that a restart of all is slow because the checkpoint is lost. With 12,000 real units, the whole target was allocated 5.5 s after the restart, and power was there at 8.1 s, which is the homes' own lag.
The target of 9.7 s and all later ones were delivered. So a checkpoint on disk could gain two targets at most, and was not built.

With 60,000 real units in 12 pools, on 10 vCPU in the runs above:

| pools that delivered the target which came so long after the restart | 7.7 s | 9.7 s | 11.7 s | 13.7 s |
| --- | --- | --- | --- | --- |
| d09c1768 | 3, 3, 0* | 7, 5, 1* | 10, 12, 4* | 12, 12, 8* |
| 891a79b7 | 6, 0*, 4* | 11, 6*, 10* | 11, 11*, 10* | 12, 12*, 12* |

The three ways of warming up are [compared elsewhere](cold-start.md#which-ways-of-warming-up-still-gain).
