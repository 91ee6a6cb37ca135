# Workers, turns, and a small pool's fixed cost

## The problem

Pinning each node's threads to one core had saved 9%, which suggested one worker for each pool, and fewer workers awake. And a target of 71 units took 123 turns, 59 peer messages and 1.3 MB,
against estimated floors of 15, 12 and a tenth. **Neither gave much. A small pool costs about 2.5% less, and the aims of 100,000 units for a core and 5 cores for `thousand-pools` get nearly nothing from this page.**

## Workers

The estimate came first. A small pool's visits are 20 to 400 ms apart, and a worker allocates as much as its core's cache holds in less time than that. So a pool should find nothing of its own there, whichever worker it gets.

One worker for a whole node is the most that either idea could gain, so that was tried before building them. Variants took turns of 4 or 6 s in one running cluster, and each is compared with the unchanged turns around it.
CPU leaves out compiling, collecting and sealing, and ± is one standard error. The trials are in `journal/patches/workers-and-turns.patch`.

| three nodes, 105 pools of 71 units, 8 or 9 turns each before the first sealing | all threads, % | loops, % | context switches a second |
| --- | --: | --: | --: |
| Unchanged | +0.6 ± 1.4 | −0.1 ± 1.6 | 3,070 |
| One worker, unless a job is 60 ms late | +1.1 ± 1.1 | −2.9 ± 1.1 | 3,280 |
| A second worker joins routine work after 15 ms, and not 3 | −1.3 ± 1.1 | −1.8 ± 1.0 | 3,070 |
| All of a node's threads on one core | −4.2 ± 1.0 | −4.2 ± 1.4 | 3,980 |
| A small relay is read in the turn that brought it | −0.7 ± 1.4 | −2.2 ± 1.4 | 3,190 |

| one node, 300 pools of 67 units, 6 or 7 turns each | all threads, % | loops, % |
| --- | --: | --: |
| Unchanged | +0.8 ± 3.3 | +0.2 ± 2.8 |
| Routine work waits 10 ms for a further worker | +0.9 ± 1.5 | +0.6 ± 1.4 |
| Ticks are spread in steps of 5 ms, and not 40 | +3.0 ± 3.0 | +5.0 ± 2.7 |
| Both | −2.8 ± 2.9 | −1.7 ± 2.8 |
| A target that is 8 s past its deadline is looked at every 2 s | +2.1 ± 2.7 | +1.3 ± 2.5 |

**So the workers stay as they are.** Pinning gained 4% here, and one worker gave none of that in all. The rest presumably comes from the sockets' threads sharing the core, which a node that needs three cannot have.
More patience also makes ticks later, and their lateness is the measure of strain. All of this ran on four vCPU with one shared last cache. A machine with several such caches, and threads that stay under one, may differ.

## What was changed

| change | gain by itself |
| --- | --- |
| A small relay is read in the turn that brought it, unless the node is starved (`Loop.executeBrief`) | About 20 of 123 turns, by counting summaries. The trial above, which read it a task sooner, gave 2.2 ± 1.4% of the loops. |
| No streams in nine methods that run at each step, mostly over nothing | 2% of one profile before, and 0.1% after. Some of that was a first touch of memory, which moves elsewhere. |
| A replica's timer is found in three steps, and not seven | 0.7% of one profile before, and 0.3% after. |
| A node asks the replicas of a pool that is elsewhere in turn, until a warning is near or one does not answer | By counting, 11 questions a target for 21. They were 1.6% of all CPU at full size. It was not measured, since three nodes have no pool elsewhere. |

Together the first three took 3.1, 2.1 and 2.5% off a node, beside one without them in the same cluster. The nodes changed places in each run. None changes a lab's run, by design; `rig/same-traces` was not run.

## What was not

| option | estimated gain for a small pool | why not |
| --- | --: | --- |
| No entry for a notice that only awaits meters | 1% | The record promises every warning, and some of these are the evidence for promise 3. Most share a revision's request already: a target has 4.6 rounds of Raft, and 3.9 revisions. |
| That notice waits for the next revision | under 1% | It would be on no disk for 400 ms longer. |
| Fewer looks at old targets | 1% | It did not show above, and readings that refute a target must raise their alarm within a second. |
| No word of a commit for the follower that holds no links | 0.7% | The beats compare commit indexes, and would ask for a heartbeat instead. |
| A sighting in a tick's turn | 0.4% | It would come every 800 ms, or every 1,200. |
| Summaries wait for the next tick | 1.5% | They date clocks, and carry the word that keeps the timers quiet. |
| One reading of the wall clock for each millisecond | 0.6% | A reading just after a suspend could miss it, and end a fence early. |

## What stands in the way

The profile is flat, in time and in bytes. No allocation site has 4%. These are the shares of what this page could touch:

| % of the nodes' CPU | 105 small pools | `whole-target` in calm |
| --- | --: | --: |
| Peers' sockets and TLS | 9.7 | 4 |
| Raft itself, without applying entries | 3.5 | 1.5 |
| Syncs | 2.3 | 1.1 |
| Making and taking summaries, without their reports and checkpoints | 5.5 | 2.5 |
| Timers, here and for pools elsewhere, and the catalog's polls | 4.6 | 2.5 |
| Sightings, without the figures | 2 | 1 |

All of it together is an eighth at full size. The rest of a small pool is its reports, its plans and its commands, which follow from four revisions and five ticks a target.

A target's p99 in the warm part of that full-size run was 324 ms. In a calm round half were proposed after about 30 ms and answered after 85. In most rounds 27 to 30 of the slowest 30 had gone to one node, which led the largest pool.
So the tail is one machine's, and not the burst's.
