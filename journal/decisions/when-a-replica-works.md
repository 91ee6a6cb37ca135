# When a replica works

**Problem.** A small pool costs about 4 ms of processor a second over its three replicas, whatever it does. A maker's outage cost most pools at full size four targets, and took `crowded-sites` to 59%.
The suspect for the outage was the tick of 400 ms. The aims were 95% delivered at its worst moment, 0.2 ms a second for an idle pool, and 5 cores and a median dispatch of 25 ms for `thousand-pools`.
**All four are missed.** The loss at full size had another cause, which is mended.

Drills are one run each on five cores of a busy EPYC, where unchanged code moves by a quarter. Lab figures repeat exactly.

## The outage

It is two different things, and the tick is neither.

### At full size, the nodes were shedding revisions

| lab, 20 pools of 600 real units, maker m1 silent at 90% of what was sold | targets missed in the outage | pools that miss at its worst |
| --- | --: | --: |
| ticks of 100 ms | 7 | 4 |
| 200 ms | 1 | 1 |
| 400 ms | 1 | 1 |
| reports shed | 5 | 3 |
| **revisions shed** | **50** | **20** |
| the same, but a pool with silent units may revise at each tick | 41 | 15 |
| and its planner counts on that | 46 | 12 |
| and its units report every second again | 40 | 11 |

The first run at full size made 0.5 to 1.1 revisions a pool and second, where 1.9 is usual. So nodes with two idle cores were in the last stage nearly throughout ([P92](../bugs/P92-shedding-outlived-its-cause.md)).
That stage also widens the fence, which made every takeover last 3 s.

The last three rows were the planned fix: give a pool in a fault what it needs, whatever its node sheds. It failed. With reports 4 s apart the silence shows too late, and the change of regime raised unasked power from 0 to 6%.
So the fix is to stay out of that stage. With it, and with the others' work of the same hour, the full size went from 92.2% to 96.9% delivered.

### In `crowded-sites`, one battery is larger than the band

| the largest load on a silent unit, as a share of the target | pools | of which missed a target |
| --- | --: | --: |
| under 1.5% | 36 | 0 |
| 1.5 to 3% | 65 | 7 |
| 3 to 6% | 63 | 22 |
| 6 to 12% | 46 | 32 |
| over 12% | 40 | 38 |

Those pools reach their targets, and then leave the corridor. A large quick unit drops its load within half a second of its hold's end, and the slower units that replace it need a second or two.

| lab, 100 pools of 40 real units | misses put down to the silence | delivered, % | unasked, % |
| --- | --: | --: | --: |
| ticks of 400 ms | 106 | 88.9 | 7.1 |
| ticks of 100 ms | 106 | 88.0 | 2.2 |
| 100 ms, and revisions between rounds while silent units hold | 100 | 88.0 | 4.3 |
| and the silence dated by the cloud's last heartbeat | 96 | 88.2 | 4.2 |
| 400 ms, with that dating alone | 100 | 89.1 | 7.1 |

The whole of `crowded-sites` on five cores now delivers 94.1%, and 56% at the worst moment of the outage, with 4.8% of unasked power. Over half of its misses are in the cold start.
The earlier 96.6% was on seven cores. From 40 s on it delivers 97.1%.

None of these trials was kept. What could help is a hold that ends in a ramp, which changes the unit protocol, or less load on each large unit. The higher unasked power with long ticks came from [silent loads that outlasted their presumed end together](worst-case-of-a-move.md#what-the-third-form-added).

## The ticks

| replica | before | now |
| --- | --- | --- |
| a log of 2,000 units or more | 100 ms | 200 ms, and 100 ms from when its leader is overdue until 3 s after it has one |
| a small pool on a crowded node, with no target for 15 s | 400 ms | 1 s, whether or not its units report |
| one that has just been elected | its next tick | at once |

The long tick for large logs saved a fifth of their cost in windows of one drill at d09c1768. One pair of later drills (120,000 units in six pools, 36 to 50 s) did not confirm that:
the loops took 0.84 cores against 0.86, and wake-ups fell by a third. In the lab (five families, six seeds, 2,000 units) it delivers 93.2% against 92.5%.
False alarms rose from 3.0 to 4.1%, all in `real-failovers`: the other nodes' timers trust a coordinator's last word for 1.2 s, and longer ticks use that up at both ends.
There they were 11.4% against 7.1%. With the quick ticks in a failover they are 9.2% against 7.3%, on ten seeds, in 26 episodes against 27. The rest is the older last word.

An idle pool with no unit linked costs **0.98 ms a second, where it cost 1.20** (300 pools on three nodes, from 50 to 70 s after their enrolment, without the compilers; the later run had a profiler on one node).
Ticks are a third of that. The status of each second is 13%, the catalog's reconciler 10%, the peers' heartbeats and sockets 14%, and the timers 8%. Each of those would have to learn that a pool has not changed.

## The fixed cost

The plan was that a pool on course works only when a target, a reading or a timer calls for it. The estimate came first, from the profile of 120 pools of 200 real units, and it said that this cannot halve the cost.

| share of the nodes' work, without the compilers | % | what calls for it |
| --- | --: | --- |
| estimating, surveying, planning and proving | 35 | readings, rounds of renewals and targets |
| reading reports and writing commands, with their sockets | 17 | the same |
| entries: proposing, Raft, parsing, applying and syncs | 14 | 1.6 revisions a second, which renew the holds |
| summaries, and the peers' sockets | 13 | ticks and entries |
| the rest of a tick | 5 | ticks |
| status, HTTP, timers and the catalog | 9 | the clock, and the drill's own questions |
| waking and collecting | 7 | all of these |

| design | estimated gain | why it was not built |
| --- | --: | --- |
| The coordinator skips ticks that have nothing due | 3% | Three of its five ticks in a period revise. The other two are how it notices a loss. |
| Followers tick when the leader's summary comes | 2 to 3% | Reports of direct units would reach the planner 360 ms later. |
| The follower that holds no links ticks once a second | 2.5% | A leader that is cut off would take 0.6 s longer to notice. |
| All followers tick once a second | 5 to 8% | Their echoes would be too old to send commands by, so each unit would depend on one link. A trial at d09c1768 measured no gain. |
| Several pools in one log | 25 to 35% | It shares only the entries, summaries and ticks. It needs new formats for the catalog, the record and the fence, and pools would fail together. |

So a pool's cost follows its revisions and its readings, and not its ticks. A revision every 0.6 s is what holds of 1.5 to 3.75 s need, whatever the pool's period. That is why a pool with a long period is no cheaper.
A pool with a long deadline can bear [longer ones](#long-deadlines).

Tuning will not do either. Outside the planner, only three methods are above 1.5%, and they are writes to sockets and the sync.

| | cores | median dispatch, ms | delivered, % |
| --- | --: | --: | --: |
| 120 pools through a kill and a partition, a405aadf, from 70 to 90 s | 1.40 | 63 | 98.4 |
| the same at 59e5e8a9 | 1.51 | 59 | 98.1 |
| `thousand-pools` at 715ccb27, on 32 vCPU that waited 319 s for their host, with the profiler | 10.9 | 80 | 97.4 |
| the same, where they waited 1,341 s | 11.6 | 149 | 85.6 |

**A small pool at work is no cheaper than it was.** The last two rows had no run of the old code beside them, and their machine was not quiet, so they cannot be compared with the 10.7 cores and 98.9% of d09c1768.
In the first row the restart of the killed node made all pools shed revisions for 12 s, and in the second it did not. The partition cost 12% of the pools a target at its worst moment, and then 4%.

The median dispatch of `thousand-pools` is bound by the processor too. By its profile a target costs about 2 ms on its way through HTTP, the planner, three replicas and the units' sockets.
A thousand at once are then 2 s of work, or over 60 ms of all 32 vCPU. The aim of 25 ms needs a target that costs under 0.8 ms, or machines that the simulators do not share. [Quicker threads](shared-threads.md#a-burst-of-targets) gained 2 to 7 ms where cores were free.

## Long deadlines

A pool with a deadline of a minute or more is renewed every 5.5 s, asks for reports every 2 s, and ticks once a second on a crowded node. The estimate was that this would take most of its cost. **It takes a tenth to a fifth.**

Any time outside the corridor loses a target, however long the deadline. So longer holds could have cost delivery, and were tried in the lab first: 20 crowded pools of about 100 real units, with a target each 70 s and a deadline of 60 s.
The faults were a silent maker, a kill, a trip, silent units and a pause. Each column has 100 targets.

| each row adds to the one above | delivered in calm, % | through faults | false alarms, % | `met`, % | unasked, % | rows a unit and second |
| --- | --: | --: | --: | --: | --: | --: |
| as any other pool | 94 | 91 | 10.9 | 94 | 1.4 | 0.31 |
| renewals every 5.5 s | 95 | 91 | 13.0 | 92 | 1.7 | 0.26 |
| reports every 2 s | 95 | 95 | 11.8 | 87 | 0.9 | 0.25 |
| **ticks of 1 s** | 95 | 93 | 10.9 | 88 | 1.2 | 0.24 |

The price is that fewer targets are proved, and that a trip is covered later. The first trial delivered 23% in every row, since the lab keeps a target for 10 s whatever the period.

On three nodes, 200 such pools of 40 real units cost 3.2 ms a second each from 100 to 120 s, where they cost 4.1 at 32abf83a. That is one run each on four busy cores, without the compilers, and the three changes were not timed apart.
A run with 400 pools showed 12%, beside a build that filled the cores. So 5,000 would need 16 cores, and not 21.

On a quiet machine the gain is less, with a target each 10 s. 200 pools of 120 real units ran for 50 s through a kill and a silent maker, with no rehearsal, at 598cfd67. The kinds ran side by side on 8 vCPU each, in six rounds.

| | units for a core, against the same round's | delivered, % | worst overshoot, % | runs that broke promise 3 |
| --- | --: | --: | --: | --: |
| as any other pool | | 65.4 | 8 | 6 of 12 |
| rare renewals and reports | +5 to +23% | 69.1 | 30 | 3 of 6 |
| **and ticks of 1 s** | +3 to +19% | 65.5 | 5.5 | 3 of 6 |

So at that period the long ticks show no gain, and give back the delivery that the rest won.

**The broken promise was the drill's.** It was first seen in 300 such pools, in all three runs at 6df65011 and in none at 32abf83a. Those delivered 86.6% against 88.2%, with 4% of unasked power against 30%.
Every example in the table's runs was a silent miss, or an allocation without its notice, of the one target that fell into the outage. That target's deadline was 50 s after the last target.
But a drill allowed 4 s for any deadline, and then ended once its pools were at rest. So nobody listened when the notice was due. It now runs until the scenario's last deadline.

That was tried with 12 pools of 1,200 real units in all, and a target each 10 s up to 40 s. A node was killed during a full activation, and a maker fell silent or half of the units tripped.
The old drill heard its last notice at 60 s, and called a target of 30 s a silent miss. With the same seed, the new one heard that target's notice at 89.7 s, which is 0.3 s before its deadline.
In three seeds, six targets were never reached. Each had its notice in time, three of them only at that last call, and all five promises were kept.
The larger runs were not repeated, and why the older commit passed was not traced.

Some unit is still due in nearly every tick, so the pool makes a revision a second, and those are a third of its cost. Renewing only every other tick would need a cycle of 3.6 s to stay within the longest hold, and so half as many commands again. It was not built.
Renewing all units at once would let a silent maker's load end in one step.

A node also asks after a pool that is elsewhere only in the last 4 s for which that pool is assured. It asked each replica twice a second. On three nodes nothing is elsewhere, so that gain was not measured.

## What an idle pool still costs

600 pools with no unit linked cost 0.86 ms a second each, at 32abf83a and at 0c4c5ed3. Keeping the log's id, which was hashed anew at each tick, was 1% of that and does not show.

| share | % |
| --- | --: |
| ticks, summaries, and their sockets and wake-ups | 49 |
| the status of each second | 13 |
| the catalog's polls and its reconciler | 12 |
| the timers, here and for pools elsewhere | 11 |
| the ledger's tick | 5 |

Each is a visit to memory that has gone cold. Teaching the last four that nothing has changed would by estimate leave 0.5 ms. The aim of 0.2 needs a pool that does not tick at all, for which its node's heartbeat vouches.
That changes what a follower's timer and its readiness rest on. It was not built, since a real idle pool has units that report, and those cost more than all of this.

## Overload

`overload-small-pools` holds three nodes with 180 pools to half their processor for 60 s. The drill's operator is unchanged.

| each row adds to the one above | accepted, % | delivered, % | pools served at the end | overshoot, % |
| --- | --: | --: | --: | --: |
| the new rule for shedding | 13.9 | 4.3 | 4 | 36 |
| reports of pools that are set aside are dropped at the socket, and the courier of warnings rests | 16.7 | 6.1 | 6 to 12 | 67 |
| their figures are worked out every 4 s, their late ticks count for a tenth and not a third, and they log warnings only when punctual | 16.2 | 5.6 | 9 to 17 | 35 |
| **targets are answered on virtual threads** | **28.2** | **13.6** | 28 to 52 | 55 |
| instead of that: an idle connection holds no thread, without the last two changes of the third row | 20.3 | 12.1 | 6 to 16 | 43 |

The aim of 50% is missed. The compilers take a quarter of the ration, and sockets, refusals and collections a third. The first cut comes after 8 to 10 s, and its backlog takes as long again.
A node had 490 threads and now has 62. The drill stops a process by signals, which wake every thread, so a container's limit may gain less.
The variant with idle connections made 15% of attempts time out, perhaps since its one socket thread then starts the others. It was dropped.

All pools are accepted again within 6 s of the end, where that took over 10. Half of the targets of the next 4 s are delivered, since those pools start from rest.

**The overshoot is lateness.** In the first row's worst pool, the targets of 52 and 54 s were refused while the signal crossed zero. Holds from before the overload kept 9 kW for a few seconds, which is 36% of a tenth of its sold power.
Unasked power, which excuses lateness, was 0.6 to 2.1% in all five runs.

**A few large pools now fail at half their processor too.** `overload` delivered 3% in the 60 s, and 8% with the earlier rules for strain, triage and ticks put back, where 0c297662 had 89%.
The nodes now need 1.5 cores, and needed about 2.4 with followers' planners, which were the first work to shed. That is not the whole cause: at 0.8 of their need, which is 1.07 cores, they still delivered only 17%.
The compilers then took 0.30 cores and sealing 0.10, so the loops got 0.36 of the 0.74 that they need. The lightest node had a ration of 0.23. A second such run measured the need during a seal, so it got 1.67 cores, and delivered 80%. Its profile shows no hot spot. d09c1768 was not run beside these.
Triage then keeps only the largest pool, which alone is too much for its leader. It should pass over a pool that cannot be served even alone.

Pools are now served by their `priority`, and then by sold power. [The earlier objection](triage.md) was that a change of `sold_kw` shuffles them, but that is rare, and a name says nothing of what a miss costs.

**Not built: a starved leader hands over.** At full size three nodes of nine were starved by their hosts, while the others had room. But a starved leader's fence is 3 s, so each handover costs a target, which is about what staying cost.
