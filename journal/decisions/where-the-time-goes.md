# Where the time goes at full size

## The question

**When 1,500,000 units in 1,000 pools run on the nine machines that the manual prescribes, what makes targets late: busy machines, a few slow ones, or waiting?**
One machine cannot say. The nodes alone need 40 to 60 cores, and the simulators 20 more.
The smallest cluster that answers it has those nine nodes, eight simulators (one of six once starved) and the operator, with 8 vCPU each.

Every run is `whole-target` by [`rig/machines`](../../rig/machines/README.md): real units, TLS, and 20 ms of round trip between the three sites and to the units.
The machines are shared AMD EPYC hosts whose speed varies by up to twice, and their network is tunnelled, which takes about a core of each node. Nodes ran under the profiler.

## The limit

| | least possible | how it is counted |
| --- | --- | --- |
| A target, until its last command is at its unit | 57 ms | 10 ms to the node, 20 for the commit and 10 to the unit. All pools' targets come at once, and their million commands need 1.2 µs each, or 17 ms of all 72 cores. |
| A takeover, until its first revision | 0.6 s | The fence must wait about 0.5 s for commands on their way. Detection and the election fit into that. |
| Busy cores | 2.6 | Each unit-second has 0.66 reports and 0.33 commands at 1.2 µs, and 0.33 records at 0.5 µs. Each of 1,033 logs needs 0.6 ms. These are estimates from measured cache misses and system calls. |

## Before the speed work: a405aadf

92.2% of 95,000 targets were delivered, and 78% in the largest pool. All five promises held. Unasked power reached 19.9% in one pool, and 19% of sound targets had a false alarm.

| | measured | limit | ratio |
| --- | --- | --- | --- |
| A target in calm: the median, and the slowest 1% | 299 and 1,475 ms | 57 ms | 5 and 26 |
| A takeover: half of the logs, and the last | 3.0 and 22.6 s | 0.6 s | 5 and 38 |
| Busy cores in calm | 30 | 2.6 | 12 |

A target's phases, in ms from its due time: when half, 90% and 99% had got so far.

| period | delivered, % | proposed | answered | last command at its unit |
| --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 94.3 | 127, 340, 820 | 300, 645, 1,428 | 299, 673, 1,475 |
| a maker is silent | 76.2 | 108, 253, 452 | 228, 447, 841 | 220, 483, 823 |
| a site is paused | 83.4 | 251, 1,032, 1,691 | 478, 1,537, never | 502, 1,545, never |
| 10 s after that | 82.7 | 215, 646, 1,078 | 440, 938, 1,483 | 439, 953, 1,484 |
| calm, 122 to 160 s | 96.7 | 178, 357, 734 | 329, 557, 1,639 | 338, 632, 1,296 |
| a site is dead | 94.3 | 321, 462, 1,481 | 471, 638, 1,740 | 530, 685, 1,771 |

The takeovers of the six surviving machines, in s from the fault.

| fault | logs that each took | half had finished | 90% of each one's logs | the last log |
| --- | --- | --- | --- | --- |
| pause | 26, 88, 117, 30, 48, 67 | 2.9 | 3.0 to 3.3 | 3.0 to 22.6 |
| kill | 92, 111, 27, 61, **181, 0** | 3.0 | 1.5 to 4.1 | 3.1 to 7.6 |

What a node's 8 cores did, from `/proc` once a second: the median machine, and the highest.

| period | computing | tunnel and kernel | kept back by the host | idle | threads that wait for a core | disk busy, % | sent, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 3.8, 4.5 | 0.9 | 0.9, 2.9 | 2.2, 3.1 | 11, 23 | 8, 24 | 175, 207 |
| a site is paused | 4.4, 6.0 | 1.1 | 0.4, 1.1 | 2.0, 7.1 | 13, 45 | 10, 13 | 130, 247 |
| calm, 185 to 199 s | 5.8, 6.1 | 0.9 | 0.3, 1.3 | 0.9, 4.9 | 16, 23 | 9, 15 | 227, 354 |

Of the 30 busy cores, planning took 5.1, HTTP 4.5, dispatch 3.6, the estimator 3.4, the compilers 3.4, collecting 1.4, and nothing else over 1.1.
Sending took 2.1 cores, for sockets and peers, and the log with its disk 0.8. No simulator's process averaged over 4.2 cores, though the host kept back up to 4.7 of one. The worst fell 1.3 s behind.

**The machines were busy, in bursts.** A quarter of a node was idle on average, yet eleven threads waited for a core. Disk and network were far from full.
The commit takes 20 ms of travel, and took 170.

**Why the last ones were last:**

| tail | cause | what was done |
| --- | --- | --- |
| All targets | More work. Each request and each notice parsed the operator's certificate anew, which names 1,000 pools: a tenth of all CPU, on hundreds of threads, just as the targets came. Slow answers then made the operator send each target 2.6 times. | A connection remembers who it is, until its files change or a certificate ends. |
| The large pools | More work on one thread. A shard of 40,000 units needs half a core, and a pool's answer waits for its slowest shard. | Less work for each unit. |
| Takeovers | Waiting. Even the smallest logs needed 3.0 s, which is the longest fence window. | |
| One node took all of its lost neighbour's logs | Waiting for others. The survivor that notices last wins every election. | [Heirs](heirs.md) |
| Restarted nodes, not ready after 15 s | More work: replay 19%, compilers 20% and handshakes 11% of their CPU. | |

## The second run

**The question.** The first run's nodes shed revisions nearly throughout, which also slows reports and widens the fence. So it did not show what the full work costs.
With certificates read once, no planners on followers, and nodes that stop shedding when they catch up, do nine machines carry it?

They nearly do. At 4c05dee5 **96.9%** were delivered, but only 54% in the largest pool. All five promises held, and unasked power reached 11%. Here every pair of machines was 20 ms apart, also within a site.
One simulator fell 5.4 s behind, while its host kept cores back. The three changes were not run apart.

| | before | now | limit |
| --- | --- | --- | --- |
| A target in calm: the median, and the slowest 1% | 299 and 1,475 ms | 115 and 826 ms | 57 ms |
| Takeovers: half of the logs, and the last | 3.0 and 22.6 s | 1.3 and 14.2 s | 0.6 s |
| Logs that two survivors took after the pause | 26 and 88, 117 and 30, 48 and 67 | 32 and 37, 58 and 57, 60 and 55 | |
| Busy cores in calm | 30 | 29 | 2.6 |
| Threads that wait for a core, on the median node | 11 | 2.5 | 0 |

The cores did not fall, since nodes that no longer shed do two to three times as many reports and revisions.

**The last ones were the large logs on the slowest machine.** Eleven of the largest pool's thirteen shards proposed 60 to 150 ms after their coordinator. The two that node 1 led needed 1 to 3 s, for a minute on end.
That machine was 84% busy, and its small pools were on time.

**The next question.** Does a large log wait for its turn on such a node, or does it fill its thread? That needs a node under the real mix of 345 logs, so it ran on a third of the cluster: [large logs](large-logs.md).

## The third run

**The question.** With arrears, heirs by the work of a takeover, a quicker replay and cheaper pools, does the largest pool still lose a site's worth of targets?

It no longer does. At b669cd9c it missed 3 targets for the pause and 3 for the kill, where it had missed 9 for each. It missed 12 more, at the start, in the maker's outage and in calm. All pools together delivered **96.6%**, which is no better than before.
The hosts kept back more this time: 1.3 cores of the mean node, against 0.8. All five promises held, and no simulator fell 0.5 s behind.

| | a405aadf | 4c05dee5 | b669cd9c | limit or aim |
| --- | --- | --- | --- | --- |
| Delivered, % | 92.2 | 96.9 | 96.6 | 98.5 |
| In the largest pool, % | 78 | 54 | 81 | |
| Dispatch: the median, and p99 away from faults, ms | 353, 1,493 | 133, 671 | 138, 468 | 57 |
| Takeovers: half of the logs, and the last, s | 3.0, 22.6 | 1.3, 14.2 | 1.3, 8.3 | 0.6 |
| Units for a busy core | 42,000 | 48,000 | 51,000 | 580,000 |
| False alarms, % | 19 | 12 | 11 | |
| Unasked power, worst pool, % | 19.9 | 11.0 | 10.7 | 3 |
| Stray power, worst pool, % | 4.8 | 5.2 | **8.7** | 3 |
| Overshoot, worst pool, % | 52 | 59 | **212** | |

The last two rows are worse, and were not traced. Overshoot is a share of a tenth of the sold power when the target is near zero.

| period | delivered, % | proposed: half, 90%, 99%, ms | last command at its unit | median node: computing, kept back, idle, cores | threads that wait |
| --- | --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 97.0 | 35, 82, 158 | 130, 253, 391 | 2.9, 0.8, 3.3 | 1.4 |
| a maker is silent | 89.8 | 37, 82, 221 | 123, 227, 472 | 3.3, 1.2, 2.5 | 2.5 |
| a site is paused | 99.7 | 42, 95, 273 | 155, 322, 825 | 3.7, 0.5, 2.4 | 2.5 |
| 10 s after that | 82.7 | 60, 142, 201 | 241, 391, 617 | 4.1, 1.9, 1.2 | 5.7 |
| a site is dead | 98.3 | 41, 73, 1,075 | 130, 204, 1,195 | 3.4, 0.9, 3.1 | 1.8 |

Disks were busy for 10 to 22% of the time on the median node, and it sent 210 to 350 Mbit/s.

## What stood in the way then

Of the third run's 3,240 misses:

| misses | when | why |
| --- | --- | --- |
| 1,030 | 114 to 124 s, once the paused site woke | Five of nine nodes shed revisions while the signal fell steeply through zero. The woken nodes catch up, and the hosts kept back 1.9 cores. Which of these counts most was not traced. |
| 1,050 | 62 to 82 s, the maker's outage | Mostly pools of under 120 units, where [one silent battery is larger than the band](when-a-replica-works.md). Their substitutes also give most of the unasked power. |
| 560 | 10 to 22 s, the start | Cold code, and kinds of hardware that no pool had measured yet. |

A node's work is still ten times the limit, and its profile is flat: see [a unit's cost](cost-of-a-unit.md) and [a pool's](when-a-replica-works.md).
So a node on a slow host sheds revisions in calm. One did so in 26 of 40 samples, and such a node's successors wait 3 s for its fence.

## The waking of a site

**The question.** Why do nodes that carried a paused site's logs without a miss shed revisions once it wakes, and where do the stray power and the overshoot come from?
That needs nodes of 8 vCPU under the real mix of 345 logs, with cores that nothing else uses. A third of the cluster has the same load on each node: three nodes, three simulators and the operator.

It delivered 97.0%, and 68% in the 10 s after the waking. The cause was [the last stage of shedding](shedding.md#the-last-stage-cost-more-than-the-lateness-that-it-cured), which also gave its overshoot of 40%.
The stray power did not show, there or in 600 lab runs that entered that stage up to 12 s before their last target.

**The next question.** With revisions shed only at 700 ms, which misses are left? The stray power of 8.7% and a slow host in calm showed only among 1,000 pools on nine machines, so this needs the full size.

**And the one after.** In that run the largest pool still missed 3 and 6 targets for a lost site, since five of its shards' replays took 4 to 5 s. Do they end in time once they no longer wait behind ticks?
A third of the size gives no node several shards at once, and missed none there.

**The last.** What does the round's final code deliver at full size, with substitutes that leave sooner and replays that make up for their waits?

## Three more runs at full size

All five promises held in each. **Only the first meets the aim of 98.5%, and the final code does not.** The last run is in doubt: one simulator's host kept back 3.3 of its cores, and it fell 3.6 s behind.

| | 32abf83a with later shedding | d19b6500 | f243f7a7 | the same, without 186 pools of two late simulators | limit or aim |
| --- | --- | --- | --- | --- | --- |
| Delivered, % | 98.5 | 96.4 | 94.7 | 96.9 | 98.5 |
| The largest pool's misses for the pause and the kill | 3, 6 | 5, 0 | 0, 0 | 0, 0 | 1 |
| Dispatch: the median, and p99 away from faults, ms | 119, 310 | 108, 420 | 138, 1,948 | 136, 578 | 57; 150 |
| Takeovers: half of the logs, and the last, s | 1.3, 4.9 | 1.3, 13.6 | 1.3, 3.1 | | 0.6 |
| Misses from 10 to 30 s, at the start | 480 | 950 | 1,290 | 530 | |
| Misses from 60 to 72 s, in the maker's outage | 530 | 1,290 | 1,370 | 1,310 | |
| Delivered in the 10 s after the waking, % | 99.8 | 96.5 | 99.9 | | |
| Unasked power, worst pool, % | 22 | 0.8 | 7.2 | 3.2 | 3 |
| Stray power, worst pool, % | 3.0 | 2.8 | 17 | 3.2 | 3 |
| Overshoot, worst pool, % | 25 | 57 | 41 | | |
| Units for a busy core | 49,000 | 55,000 | 53,000 | | 580,000 |
| The most that a host kept back from a node in the first minute, cores | 2.0 | 4.1 | 2.0 | | |

The last run's phases, in ms from the due time, and what its median node did:

| period | delivered, % | proposed: half, 90%, 99% | answered | last command at its unit | computing, tunnel and kernel, kept back, idle, cores | threads that wait |
| --- | --- | --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 93.4 | 52, 81, 145 | 122, 182, 407 | 152, 335, 1,692 | 3.0, 1.0, 0.8, 3.2 | 1.6 |
| a maker is silent | 87.1 | 51, 68, 87 | 115, 142, 166 | 119, 152, 454 | 2.9, 0.9, 0.2, 3.9 | 0.8 |
| a site is paused | 99.5 | 59, 100, 354 | 132, 271, 1,160 | 146, 253, 518 | 3.8, 0.8, 0.4, 2.6 | 2.5 |
| 10 s after that | 99.9 | 67, 105, 157 | 141, 192, 259 | 152, 206, 378 | 3.5, 1.1, 0.4, 3.1 | 2.3 |
| calm, 122 to 160 s | 97.2 | 55, 86, 134 | 116, 158, 196 | 127, 194, 3,391 | 2.9, 0.9, 0.7, 3.4 | 1.1 |
| a site is dead | 85.5 | 69, 141, 516 | 146, 269, 807 | 143, 568, 2,541 | 3.1, 1.0, 0.4, 3.8 | 0.9 |

Its disk was busy for 6 to 10% of the time, and it sent 210 to 370 Mbit/s. In calm all nodes used 22 cores, which is 8.5 times the limit, and the median dispatch is 2.4 times its limit.
Nodes mostly had room. The long tail from "answered" to "at its unit" is the late simulator's.

**Why the last ones were last, and what stands in the way:**

| misses in the last run | why |
| --- | --- |
| 2,570, in one simulator's 182 pools | A slow machine. Its batteries handled commands and sent reports seconds late. Those pools also have all the unasked and stray power over 3.2%. |
| 1,310 of the others, in the outage | The [bound on a move's worst case](worst-case-of-a-move.md) holds substitutes back in pools of 60 to 400 units. It took unasked power from 22% to about 3%, and costs 0.8 points. Sending substitutes 1.2 s sooner won nothing back here. |
| 530 of the others, at the start | Cold code, and kinds that no pool has measured. |
| Most of the rest | Small pools on steep ramps, or near full. In the first run's, revisions asked 6 to 9% more than the target, each new target's first revision took that back, and power dipped by 4%. |

In the second run one node had half its cores. It gave up leads in calm, as it should, and for that reason was [heir](heirs.md) to 109 logs of 174 when its neighbour paused. That cost about 500 targets. Heirs should know which node is slow, which needs a mark in the catalog.

A restarted node's ticks are still over 700 ms late for 12 to 20 s. It leads nothing then, and the pools deliver 98 to 99% meanwhile. Its profile is flat: compilers 21%, applying entries 19%, collecting 10% and handshakes 9%.

The p99 of 150 ms is not near. In the first run the slowest 1% of a calm round took 140 to 370 ms. A node stands still for 30 to 70 ms every 1.7 s to collect, which alone is over 1% of the time.

## A run with twelve simulators

**The question.** What does that code deliver when no simulator falls behind? The nodes and the scenario are the same, and each simulator has two thirds of the units. One run is made, and it is reported whatever it gives.

It delivered **97.2%** at ed576825, which steers as f243f7a7 does. All five promises held, and the worst simulator fell 0.5 s behind. Stray power was 2.2%, so the 17% above was the late simulator's.
One pool gave 5.1% unasked. The simulators' power files were not fetched, so that was not traced.

| period | delivered, % | proposed: half, 90%, 99% | answered | last command at its unit | computing, tunnel and kernel, kept back, idle, cores | threads that wait |
| --- | --- | --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 96.2 | 63, 128, 290 | 138, 238, 702 | 142, 255, 708 | 3.4, 1.2, 1.0, 2.0 | 4.0 |
| a maker is silent | 88.6 | 52, 80, 171 | 119, 171, 319 | 117, 174, 501 | 3.4, 1.0, 0.5, 2.4 | 2.7 |
| a site is paused | 99.3 | 57, 182, 793 | 159, 497, 952 | 182, 411, 961 | 4.3, 1.0, 0.3, 2.0 | 3.9 |
| 10 s after that | 99.5 | 55, 103, 220 | 127, 245, 391 | 152, 265, 456 | 4.0, 1.3, 0.4, 2.2 | 4.4 |
| calm, 122 to 160 s | 99.5 | 42, 63, 112 | 92, 119, 175 | 108, 147, 200 | 2.9, 1.1, 0.5, 3.4 | 1.2 |
| a site is dead | 97.2 | 53, 163, 697 | 121, 379, 1,039 | 158, 398, 1,059 | 3.9, 1.1, 0.2, 2.9 | 1.9 |

Of its 2,617 misses, 1,117 came in the first 12 s of the maker's outage, 671 before 30 s, 267 around the kill and 70 around the pause. Without the first two, it would have delivered 99.1%.
Half of each node's takeovers were done after 1.3 to 1.6 s, and the last after 4.7 s, both times on node 0.

**The large pools were the last ones.** The largest missed 3 targets for the pause and 7 for the kill, after missing none in the run before. The second largest missed 16 targets in the first 44 s, and 10 around the kill. Why was not traced.

## One slow machine

**The question.** In that run every miss of the large pools has a shard on node 0, whose machine needed 5.2 cores for what others did with 3.3. Why is a large log late there, and do heirs that pass over such a node end the misses?
That needs nodes of 8 vCPU under the real mix of 345 logs. A third of the size has it, with one node held to four of its cores. Five were still enough.

That run's own files gave the first half of the answer. Node 0 was starved for its first 50 s, and gave up leads. So it inherited more at each fault, took 4 to 5 s for each shard, and handed them on again, for another 2 to 4 s each.
Seven runs of the third size gave the rest: a shard there [waited for its turns](large-logs.md#turns-go-first-too). Both were mended, the first by [passing a slow survivor over](heirs.md#a-slow-survivor).

**The next question.** With large logs' turns first, and no large log for a slow heir, do the large pools still miss targets at full size, and what do the small pools pay?
Only nine machines have both a largest pool of thirteen shards, of which one slow one is enough, and hosts that are slow by themselves.

That run is the first column below. The largest pool missed nothing for either site, and the small pools' takeovers were as quick as before.

**The last.** What does the round's final code deliver? Two runs are made, each on fresh machines, and both are reported whatever they give.

## The last runs

All five promises held in each, and no miss was silent. **None meets the aim of 98.5%.** The first column is 08f5c48b with turns first, and with tracing. It lacks later mends that time substitutes more cautiously. One condition in the planner of sharded pools changed after faee0f06, and was not run at this size.

| | before the last mends | faee0f06 | faee0f06 again | limit or aim |
| --- | --- | --- | --- | --- |
| Delivered, % | 98.4 | 96.3 | 97.0 | 98.5 |
| Weighted by sold power, % | 97.5 | 90.9 | 99.2 | |
| The largest pool's misses for the pause and the kill | 0, 0 | 4, 1 | 0, 0 | 1 |
| All misses of the two largest pools | 2, 11 | 13, 14 | 0, 0 | |
| Dispatch: the median, and p99 away from faults, ms | 124, 962 | 144, 2,035 | 128, 757 | 57; 150 |
| Takeovers: half of the logs, and the last, s | 1.3, 3.1 | 1.3, 3.0 | 1.3, 3.0 | 0.6 |
| Misses from 10 to 30 s | 416 | 599 | 233 | |
| Misses in the maker's outage | 541 | 736 | 1,386 | |
| Misses from 180 s on, after the restart | 36 | 1,766 | 102 | |
| All misses, of 95,000 | 1,486 | 3,492 | 2,858 | 1,425 |
| Unasked and stray power, worst pools, % | 0.6, 2.8 | 5.2, 4.7 | 11.5, 2.0 | 3 |
| Overshoot, worst pool, % | 71 | 36 | 33 | |
| False alarms, % | 9.1 | 11.9 | 11.4 | |
| Units for a busy core | 52,000 | 49,000 | 49,000 | 580,000 |
| Kept back from the median node in the first minute, cores | 0.6 | 1.2 | 0.8 | |
| The worst simulator's lag, s | 0.7 | 0.4 | 1.0 | |

The last run's phases, in ms from the due time, and what its median node did:

| period | delivered, % | proposed: half, 90%, 99% | answered | last command at its unit | computing, tunnel and kernel, kept back, idle, cores | threads that wait |
| --- | --- | --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 96.8 | 34, 57, 99 | 93, 132, 212 | 120, 192, 1,403 | 3.1, 1.2, 0.8, 2.5 | 2.6 |
| a maker is silent | 87.2 | 36, 55, 101 | 92, 116, 211 | 118, 172, 600 | 3.4, 1.1, 0.7, 2.7 | 2.1 |
| a site is paused | 99.8 | 42, 92, 427 | 122, 267, 579 | 144, 301, 602 | 4.0, 1.0, 0.2, 2.3 | 3.5 |
| 10 s after that | 99.0 | 48, 125, 319 | 124, 319, 767 | 163, 526, 1,202 | 3.9, 1.2, 0.8, 2.0 | 4.8 |
| calm, 122 to 160 s | 99.4 | 39, 97, 264 | 99, 194, 566 | 126, 237, 741 | 3.1, 1.1, 0.8, 3.0 | 1.8 |
| a site is dead | 98.3 | 44, 87, 202 | 121, 229, 323 | 141, 240, 354 | 3.3, 1.1, 0.5, 3.2 | 1.6 |

### Power that nobody asked for

These are all the cases over 3%, from the simulators' power files.

| case | what the files show |
| --- | --- |
| 5.2% in a pool of 112 MW, at 14.6 s | Its leader was cold, had lost 2.4 cores, and its ticks were over 100 ms late. With true power 2% low it allocated 14% too much, and said so in a notice. Power followed 3 s later. Why its estimate was so low was not traced. |
| 3.4% in a small pool, at 185.5 s | Its leader was the node with half its cores. Revisions came 2 s apart, and power rose 5% over the target in one of those gaps. |
| Stray power of 4.7%, 3.2% and 3.2% | The last live follower of their leader was that node, since the third was restarting. The largest had fallen to half of its target, and overshot by 7% on its way back. |
| 11.5%, and four more from 3.2 to 7.0% | All belong to the simulator that lost four cores and fell behind. In the worst, half of the units seemed silent and got substitutes, and their power did not end. No pool of another simulator had over 1.1%. |

The first three are the product's: a starved leader steers on a picture that is seconds old. They are [a known issue](../../docs/known-issues.md).

### What stands in the way

| aim | measured | floor | what stands in the way, and what was tried |
| --- | --- | --- | --- |
| 98.5% delivered | 96.3 and 97.0% | about 99.3%, which calm gives | In each run a machine lost half of its cores for a while, and a node needs 4.2 of its 8. Apart from that, the maker's outage costs small pools 540 to 740 targets, and the cold start 230 to 600. [Turns first](large-logs.md#turns-go-first-too) and [heirs](heirs.md#a-slow-survivor) help only the large pools. |
| One miss for a lost site | 4 and 1; 0 and 0 | 0 | A shard's takeover needs up to 3 s on a busy node, and a target allows about that. Smaller shards gained nothing, and [standing planners](quick-takeovers.md) too little. The last takeover was 4.7 s before. |
| p99 of 150 ms | 757 and 2,035 ms | 57 ms | All targets come at once, and the median is already 120 to 140 ms. The slowest 1% are those of whichever machine is short of cores. Even on the best hosts a node stops for 30 ms every 2.3 s to collect. The quietest 20 s of any run had 157 ms. |
| 200,000 units for a core | 50,000 | 580,000 | The profile is flat. Of 25 cores in calm, dispatch takes 4.1, the estimator 3.6, planning 3.5, HTTP 1.7, and sealing, reports and socket calls 1.4 each. About 15 large logs take under a third of a node, and its 330 small ones most of the rest. |
| A restarted node is punctual at once | 15 to 20 s late | about 5 s, to start and read its logs | Of 6 cores for 15 s, catching up takes 22%, the compilers 20%, handshakes and certificates 16%, and collecting 10%. Nothing was changed. It costs targets only if one of the two other replicas is starved too. |

`status` warned of lost room in both final runs, of one node and of two. In the first it was the node whose pools had just missed.
The runs of this page's last two sections, and those with direct links, took 202 core-hours.

## Before each report is read once: a9617d78c

**The question.** Do the units or the logs take most of a node at full size, now that the bound on unasked power has changed the planner? A fit of small runs says units, and the profile above says logs.
Only the nine nodes have the real mix. One run of `whole-target` is made, with twelve simulators.

Of the samples in warm calm, ticks took 25%, reading reports 22%, receiving and applying the log 9%, HTTP's sockets 6%, writes to units 5% and sealing 5%. No function of ours had over 2.2% by itself.
So the units take most, but in many places. The profile does not part large logs from small ones, and `counts.patch` was not run. Followers' reading of reports is [about 6%](unread-reports.md), and not the 40% that was hoped for.
The run also showed that [a new cluster's first node ended the others' warm-ups](../bugs/C400-first-node-ends-the-warm-ups.md). Its figures are in the next table.

## A quarter of an hour at full size

**The question.** What does the faster code deliver and cost at full size, and does it hold through sealing and the settling of a quarter-hour? No run of this size has lasted long enough to meet either.
One run is made on the same kind of machines. Its first 200 s are `whole-target`, and it goes on to 900 s with two more activations and no more faults.

All five promises held in both runs, and no miss was silent.

| | a9617d78c, 200 s | f079366a0, 900 s | limit or aim |
| --- | --- | --- | --- |
| Delivered in the first 200 s, % | 96.7 | 94.2 | 98.5 |
| From 240 s on | | 99.6 | |
| Misses in the first 40 s, in the maker's outage, and from the kill to 200 s | 1,040, 1,190, 670 | 640, 1,200, 3,440 | 1,425 in all |
| Dispatch: the median, and p99 away from faults, ms | 105, 1,547 | 96, 554 | 57; 300 |
| Unasked power in the worst pool, % | 4.2 | 7.2 | 3 |
| Misses with no alarm | 1 of 1,254 | 6 of 3,841 | 0 |
| Busy cores from 122 to 160 s | 23.9 | 21.8 | 2.6 |
| Units for a warm core, over the whole run | 49,500 | 63,600 | 580,000 |

**The last row overstates the gain,** since the long run is mostly calm and fully compiled. The row above it compares like with like, on different hosts, and gives 9%.

The long run's phases, in ms from the due time, and what its median node did:

| period | delivered, % | proposed: half, 90%, 99% | answered | last command at its unit | computing, tunnel and kernel, kept back, idle, cores | threads that wait |
| --- | --- | --- | --- | --- | --- | --- |
| calm, 10 to 60 s | 97.2 | 28, 61, 463 | 78, 126, 1,008 | 89, 136, 1,026 | 2.6, 1.3, 0.3, 3.6 | 0.9 |
| a maker is silent | 88.1 | 29, 51, 62 | 77, 97, 123 | 83, 107, 129 | 2.9, 1.2, 0.2, 3.7 | 1.1 |
| a site is paused | 99.8 | 50, 153, 318 | 158, 389, 596 | 173, 346, 557 | 4.0, 1.2, 0.1, 2.6 | 2.3 |
| calm, 122 to 160 s | 99.4 | 30, 60, 83 | 80, 112, 141 | 92, 123, 157 | 2.6, 1.1, 0.2, 3.8 | 0.8 |
| a site is dead | 91.9 | 40, 138, 404 | 138, 407, 871 | 137, 504, 1,869 | 3.1, 1.1, 0.2, 3.3 | 1.4 |
| 10 s after its restart | 84.0 | 43, 160, never | 114, 1,190, never | 127, 2,586, never | 3.8, 0.8, 0.2, 2.4 | 1.8 |
| 185 to 900 s | 98.7 | 31, 53, 131 | 83, 112, 415 | 96, 131, 552 | 2.5, 1.0, 0.4, 3.8 | 1.0 |

Its disk was busy for 6 to 11% of the time, and it sent 180 to 400 Mbit/s. Half of the takeovers were done after 1.3 s, and the last after 3.3 s.
Sealing took about one core of all nodes in every minute, with no burst. Settling the quarter-hour took two to three more, from 720 s to the end, and misses stayed under 1.3% in each 20 s of that time.

**Why the last ones were last.** From 175 to 215 s node 3's host kept back 3.1 of its cores, and a simulator's 5.1, while the third site was catching up. 363 pools missed targets then, which is about as many as a node has replicas of.
No pool was set aside. Most refusals said that no coordinator or majority could be reached. Whether the earlier code would have done better on those hosts is not known.

| aim | what stands in the way |
| --- | --- |
| 98.5% delivered | The maker's outage alone costs small pools 1,200 of the 1,425 misses that the aim allows. That is the price of the [bound on unasked power](power-if-heard.md), and more processor does not change it. |
| 100,000 units for a core | In calm, dispatch takes 3.6 cores, planning 3.5 and the estimator 3.1, and no other stage over 1.3. Both large designs were measured, and have ceilings of [4 to 6%](unread-reports.md) and [a tenth of the planner](fewer-moves.md). |
| p99 of 300 ms | Calm stretches give 150 to 160 ms. The start, a restart and hosts that keep cores back give the rest. |

## One machine: `large-fleet`

0.8.0 and 3d86da2c3 ran in turn, three times each, on 32 vCPU that ran nothing else. All five promises held, and no miss was silent. The host kept much back in the first run of 0.8.0.

| | 0.8.0 | 3d86da2c3 | aim |
| --- | --- | --- | --- |
| Delivered, % | 36.0, 74.9, 89.5 | 95.5, 89.1, 92.7 | 97 |
| Unasked power, % | 2.2, 11.2, 1.9 | 0, 0.01, 0 | 3 |
| Stray power, % | 0.3, 4.8, 2.3 | 1.9, 0.9, 3.03 | 3 |
| False alarms, % | 48, 26, 19 | 8, 19, 10 | |
| Median dispatch, ms | 1,268, 282, 140 | 87, 185, 107 | |
| Thousand units for a warm core | 104, 88, 89 | 108, 102, 105 | 160 |
