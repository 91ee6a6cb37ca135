# No planners on followers, and a replay that watches its pace

**Problem.** Since [L62](../bugs/L62-slow-takeover.md), followers on nodes with over 50,000 units kept planners, which added 55 to 75% to what those nodes spent.
They were to spare a takeover its replay. But a node gave them up under strain, and had none just after its start, which is when replays are slow.

**Outcome.** They are deleted. A slow successor reads fewer reports instead. K16 is narrower. What is left is a refusal that is truly told, and so [a figure](../../docs/figures.md#overload).

## What a replay costs

A leader's calls were captured in the lab, for 30,000 real units, and played into a follower with a checkpoint. Warm, on a busy machine, a takeover took 9 to 13 µs a unit up to its first plan.
A leader's planner takes 2.3 µs a unit-second in the same way. So two followers that stand by spend a whole takeover every two seconds.

| share of a takeover, % | warm and alone | 172 logs at once on 8 vCPU, at 35 µs a unit |
| --- | --- | --- |
| reports | 42 | 63 |
| of which fitting kinds | 2 | 9 |
| commands | 26 | 15 |
| enrolling and teaching | 10 | 16 |
| choosing what to read | 5 | 4 |
| the first plan | 9 | not counted |

A slow replay has more reports, since it must also read those that come while it lasts.

## Why a follower that stood by took over worse

It made its planner as soon as it had caught up, which is when it first *asked* for the checkpoint. Only a replay reads the checkpoint. So after each restart it was
[a successor without lessons](young-successor.md), for good. These are 30 runs of `real-failovers`, with nine failovers each, at a405aadf:

| | delivered, % | `met`, % |
| --- | --- | --- |
| replaying | 94.0 | 47.8 |
| standing by, as shipped | 91.8 | not read |
| standing by, begun 1.5 s later | 95.3 | 60.6 |

So a sound standby would gain about a seventh of a target at each failover, and prove more. That is not worth over half of a node's processor at all times.

## The design

`Replay` counts its work in reports. From 150 ms on it foretells its end, with the reports that keep coming. If that is beyond a second, and fewer reports would save 0.4 s, it reads only each unit's last three, or its last one.
While it has read no report it simply goes on. Later it needs a new planner, since a gap in a unit's reports would pass for a silence. Virtual time does not pass in a replay, so seeded runs are as before.

A kind that the checkpoint has measured no longer counts as young. Each successor used to search all its kinds' fits in full for 45 s.

| change | by itself |
| --- | --- |
| Followers' planners only from 15,000 units a log | Not timed. It stood for a quarter of an hour. |
| None at all | Estimator, survey and proof fell from 8.2 to 4.1 µs a unit-second, in two drills of 80,000 and 120,000 real units. |
| One report of each unit, when slow | By the shares above, 0.6 of a large log's work, and less to catch up with. It was not timed alone. Forced on *every* takeover in the lab, with no reports meanwhile, it costs `real-failovers` 1.7 points of delivery, 5 of false alarms and 11 of `met`. Five families of failovers then had no silent miss and no false `met`, but one miss in 120 runs had no alarm. |
| No young search | Fits fell from 19 to 8% of the takeover of 1,000 units. Four families of failovers delivered 95.5% against 95.4%, in 110 runs. |

**Two lab tests failed at 891a79b7, and passed there without the last change.** `HardwareTest`'s hidden drain missed 14 targets where 13 are allowed. In seed 18 of `UnalarmedMissTest`'s crowded failovers, an alarm came 2.0 s after its readings,
where 1 s is allowed. Both pass at 39220ac2, after other changes, and nothing was mended for them. There the drain costs 90 targets in 40 seeds with the change and without, and 200 seeds of the other pass either way.
So the change only drew their luck anew. The late alarm was not traced, and may still be possible.

## All together

120,000 real units in three pools, on 8 vCPU. The three nodes were killed in turn, 22 s apart, so successors were 16 s old. The builds took turns, beside two other drills.
In the runs marked *, the host withheld 290 to 560 CPU-seconds.

| | until a first revision, s | targets missed of 81 |
| --- | --- | --- |
| d09c1768 | 1.0 to 1.5; 1.0 to 1.5; 1.0 to 2.8* | 0; 0; 3* |
| 891a79b7 | 1.0 to 1.2; 0.9 to 3.3*; 1.0 to 1.4* | 0; 4*; 0* |

Other changes between those commits, such as [heirs](heirs.md), have a part in this. With the whole drill on four cores, before the cut to one report, takeovers took up to 7 s, and 18 targets were missed.
The replays then had 15 µs of CPU a unit, and the compilers a third of all.

## What was not built

| option | why not |
| --- | --- |
| One report for every large log, from the start | A warm node replays such a log in 0.4 s, and would pay the price above for nothing. |
| Replaying block after block of slots, so that units stay in the cache | It would save a fifth. But the proof, sudden losses and the known commands all need time to run forward. |
| A checkpoint on disk | See [cold starts](cost-of-a-unit.md#cold-starts). |
