# Followers that skim

Followers no longer do: [only the leader estimates](leader-only.md).

## The problem

`bench` served 28,400 units for each busy core, against an aim of 100,000. [Earlier profiles](cost.md) blamed following every unit on three replicas.
This time all of the nodes' CPU was counted, by the kernel and for each thread: 30fed920, start to end of one `bench`, on 6 cores of a busy machine.

| threads | CPU seconds | of which in the kernel |
| --- | --- | --- |
| pools | 215 | 6 |
| compilers | 81 | 2 |
| MQTT, mostly for the 5% of units with links of their own | 39 | 22 |
| peers | 22 | 9 |
| disks | 14 | 9 |
| collector | 14 | 5 |
| sealing | 10 | 0 |
| HTTP | 11 | 1 |
| the rest | 8 | |

Of the pools' 208 s in a profiled run, reports took 105 (the planner 64, parsing 17), planning and judging 26, figures for people 16, and commands 15.
100,000 units a core allows 72 s in all. **The threads outside the pools alone take twice that**, so no change to reports could reach the aim at this size.

## Options

| | for | against |
| --- | --- | --- |
| Followers keep raw batches, and replay them when needed | Saves the most. | A successor would lack what takes longer than the buffer to learn: ceilings, minimum power, probation. Replaying 4 s of a shard takes 400 ms or so, in the middle of a failover. Not built. |
| The same, from checkpoints of the leader's state | Exact. | About 700 bytes a unit every few seconds, more than the reports themselves, and tied to the estimator's layout. Not built. |
| Only one heir follows | No work at a failover. | Half the gain. The third replica must lead whenever its log is ahead. Not built. |
| **Followers hear each unit as a slow reporter** (01016620) | The estimator knows such units already, and did not change. Catching up is one report a unit. | A follower still scans every report, and its proofs of the last seconds are looser. |

A batch is first scanned into flat rows (b3814f53), so a report that is set aside is never parsed. Status figures come from the leader. A follower's last call used to come 20 ms
before its coordinator's. On less evidence it would have warned of targets that were about to be proved, so it now comes one tick later while the coordinator is heard.

## A drain that the follower never saw

The first version thinned all units alike, and lost 4 of 330 targets more in `three-failures`. A drained unit shows one short reading, and the leader takes its load away.
By the follower's next sample it stands obediently at zero, so the successor loaded it again. Now a unit that is far from its setpoint, and not getting nearer, is heard in full.

Delivered in the lab, pools of 3,000:

| | no skimming | skimming |
| --- | --- | --- |
| `three-failures`, 3 seeds, first version | 96.97% | 95.45% |
| the same, with units astray heard in full; once in 4 s, and in 8 s | 96.97% | 96.97%, 96.97% |
| `real-three-failures`, 3 seeds, 8 s | 95.15% | 94.85% |
| `loss-of-coordinators`, 3 seeds, 8 s; and its notices | 100%; 5.2% | 100%; 6.5% |
| `real-failovers`, 9 seeds; 4 s, and 8 s | 95.56% | 95.06%, 94.94% |
| the same at a694b324; 8 s, and with lessons every 5 s that always prevail | 94.78% | 95.22%, 95.44% |

The inference of a maker's sudden loss came later, and had to be taught twice that a unit may be skimmed (9132ad73, 26a717d1). Any new evidence that rests on quick reports will need the same care.

The last two rows differ in opposite directions, so half a point is noise there. A drill of `peak-failover` with 15,000 units in 3 pools at a694b324 delivered 100%,
with 2.7% notices and the five promises kept, by both scorers.

## What it gained

Less than we expected. At 4 s, a calm follower passed on 29% of its reports: 18 points that were due, 6 of the sample and 5 astray. That halves the planner's reports over
three replicas. But those left out were the cheap ones, scanning costs half as much as parsing did, and the planner grew dearer meanwhile.

Pairs of drills on the same 6 cores, side by side unless stated, with `bench`'s faults. CPU seconds of the pool threads, one run each:

| | 30fed920 | later |
| --- | --- | --- |
| 20,000 ideal units in 4 pools | 95 | 84 with 8a27e92b's changes, before kinds were fitted |
| 20,000 real units in 2 pools | 66 | 80 at a694b324, with the profiler on |
| 60,000 ideal units in 3 shards, one after the other, both profiled | 172 | 185 at a694b324 |

In the sharded run, fitting kinds, ringing and inferring a sudden loss took 12% of the pool threads, on a fleet that is ideal. None of them was in 30fed920.
Reports cost 71 s in both, those included, and figures fell from 11.5 to 3.9 s. Both runs gave 26,700 units for each core.
**So skimming paid for the better estimator, and no more.**

`bench` itself, on those 6 cores, one run each. They were full: in the 60,000 the simulator fell 1.6 to 3.5 s behind, and one build's cost varied by a tenth between runs.

| | units for each busy core | pool threads, s | delivered | p99 away from faults |
| --- | --- | --- | --- | --- |
| 60,000 at 30fed920, twice | 22,400 and 24,700 | 215 and 194 | 98.2 and 97.0% | 154 and 90 ms |
| 60,000 at 19c7da2f | 22,700 | 221 | 98.0% | 365 ms |
| the same without skimming | 20,600 | 259 | 98.2% | 116 ms |
| 20,000 at 26a717d1, beside the next | 14,100 | 96 | 97.3% | 527 ms |
| the same without skimming | 13,300 | 101 | 96.8% | 1,420 ms |
| 20,000 at 26a717d1, beside the next, both profiled | 12,800 | 105 | 98.2% | 203 ms |
| 20,000 at 30fed920 | 12,300 | 109 | 98.2% | 94 ms |

Skimming alone is worth 6 to 10% of a node there, with the leader's figures in both. We had reckoned a fifth. **The aim is missed, and no gain over 30fed920 stands out from the noise.**
No quiet machine was measured.

## The compilers

They take 70 to 80 s whatever the fleet's size, most of it after the first target. Nearly half of the optimising compiler's time went into compiling a method again, and the
dearest jobs were loops. Its CPU seconds, and the pool threads':

| options | compiler | pools | kept |
| --- | --- | --- | --- |
| 60,000 units: as they were | 62 | 215 | |
| thresholds ten times as high | 36 | 225, and peers 29 for 22 | no |
| 20,000 units, side by side: as they were | 56 | 92 | |
| no unrolling, peeling or cloning of loops | 48 | 89 | yes |
| another pair: that, and methods with loops compiled whole and early | 42 | 83 | yes (4b895cee) |
| and no second trap of a kind in a method | 40 | 86 | no |

Keeping all but the hottest code on the first compiler might flatter a run of two minutes, and would cost a node for ever. It was not tried.

## What was left

| idea | share of a node that it could save, by the profile | why not |
| --- | --- | --- |
| Records logged once a second | 2% | Later receipts. |
| One log file and sync for a node | 2% | A new format, and [one group's damage would be all groups'](cheap-groups.md). |
| Packed batches | 3% | A second wire format for every agent to get right. |
| Only one holder sends keep-alives to a unit on standby | 1% | Less redundancy. |
| Fewer reports from idle units | 2% | They send only about 6% of the reports. |
| Fewer reports from loaded units | up to 15% | [It costs delivery.](report-pace.md) |
