# One tick for a node, and overload without silence

The recipe `thousand-pools` (1,000 pools, 200,000 real units, six nodes) had about 680 silent misses, and two drills of three did not finish ([one judge](one-judge.md#a-thousand-pools-the-aim-is-missed)).
The aims were no silent miss, and then 4 cores, 97% delivered and a p99 of 150 ms.

**The first is met, and the other three are missed**: on a quiet machine it took 16 cores and delivered 92%. [What a small pool costs](cheap-pools.md) goes on from there.
Of 75,400 warm ns a unit-second there, dispatch has 14,200, the estimator 12,600, compiler and survey 7,100 each, the log 5,700, socket calls 4,700, HTTP 2,900, threads 2,100 and peers 1,800.
Targets in faults did better than the rest, at 95 to 97%, which points at the cold start. The overshoot and the two unalarmed misses of each run were not traced.

Every figure below is one run on a busy machine of 32 cores, so small differences mean nothing.

## What was at fault

| part | fault | how it showed |
| --- | --- | --- |
| The drill's operator | Each hedge took a socket, and the JDK's client started threads as it fell behind. | The drill, and no node, had 19,827 sockets, 2,100 threads and 15 GB, and used 4 to 6 cores. Notices came through the same client. |
| The drill's kill | The JDK opens a file before it signals a process. With none left it sends nothing, and says so only by its result. | A dump had the drill waiting for the end of a node that was still running. |
| The node's loops | A queue that stayed late got another thread every 3 ms, with no bound. | The machine's load was 1,700. The timer had its own thread, and no core to run it on. |
| The node's intake | It took a target with 1 s left, while a notice needed 1.4 s to get out. | The last three silent misses were all proposed at an age of 2.7 to 2.9 s. |
| The checker | None found. | The notices of those three did come after 4.02 to 4.29 s. |

The exports that were refused until the time limit were not seen again, and were not traced.

| full recipe | cores that a node got | silent misses | delivered | end |
| --- | --- | --- | --- | --- |
| 6b0ec3d9 | about 2 | | | It hung, and left no history. |
| new operator, bounded threads, long ticks | 1.6 | 3 | 13% | scored |
| and the rule on age, and a thread for streams | 1.1 | **0** | 0.4% | scored, all five promises kept |

The nodes run under `nice` there, and other work filled the machine. So these runs show starvation, and say nothing of delivery with enough cores. Overshoot was about 400% in both: a pool keeps its last target while newer ones are refused.

## The tick

Most of a small pool's cost comes with each tick: two summaries from each replica, a survey, a verdict, a revision and its syncs.
So `Metronome` gives all replicas of a node one length of tick: 200 ms over 50 replicas, and 400 ms over 100 or under strain. A summary says how late the next may be.
Otherwise peers take the gap for a fault, and answer with more work: followers read every report, units report twice, and every batch is relayed.

The guess was that this would cost delivery. It does not. The lab, with the tick forced, before the planner's own changes of this release:

| | 100 ms | 200 ms | 400 ms |
| --- | --- | --- | --- |
| Pools of 200: `real-calm`, `-sharp`, `-outages`, `-failovers`, `-three-failures`; 6 pools, 3 seeds. Delivered | 90.95% | 94.08% | 94.46% |
| commands for each unit and second | 0.48 | 0.41 | 0.35 |
| false alarms | 3.4% | 3.5% | 3.9% |
| worst overshoot | 14.4% | 14.0% | 17.2% |
| Pools of 400: `real-shards`, `sharp`, `three-failures`, `far-away`, `period-1s`; 2 pools, 3 seeds. Delivered | 99.04% | | 99.09% |

Nodes with few pools keep 100 ms. Large pools were not tried, and a longer tick notices a paused holder up to 300 ms later.

## What each change gained

120 pools of 20 real units on three nodes, from 56 to 76 s after the first target. The compiler still takes 1.4 to 2.3 of each figure, and the profiler some more.

| build | ms a pool-second |
| --- | --- |
| 6b0ec3d9 | 18.3 |
| this release's work on log, reports, planner and node, with the tick held at 100 ms | 12.4 |
| the same at 400 ms | 11.0 |

So the long tick gains less by itself than it did at first. The planner has since come to revise small pools less often anyway.

The scaled copy is 150 pools of 200 real units on three nodes, which share six cores with the simulator. Its first 30 s are overload by cold code.

| build | silent misses | delivered | accepted in the first 12 s | warm ms a pool-second |
| --- | --- | --- | --- | --- |
| the new operator alone | 2 | 48% | 46% | 28.7 (*) |
| and bounded threads, ticks that give way, 400 ms | 0 | 74% | 44% | 19.9 (*) |
| and sharing by time, signs of life, rounds of writes | 0 | 76% | 75% | 11.7 |

(*) By a profiler on `perf_events`, which itself costs at each switch of threads. The last row used `ctimer` and a later window, so it cannot be compared with them.

Not measured alone: one round of writes for all peers, kept placements and routes, status that is not refreshed for each reader, the inbox's short way, and jobs that are not sorted past timers.
In the profiles before, those took 0.1 to 0.7 ms a pool-second each.

## Half the processor

Three nodes with 45,000 real units, which use 1.5 to 1.8 cores, are held to one.

| build | `overload_refuses_targets.py`, 40 s: accepted | a drill, 60 s: accepted | delivered, of all 110 s | terms of a pool |
| --- | --- | --- | --- | --- |
| 0.5.0 | 24% | 35% | | |
| long ticks under strain, signs of life | 62% | | | |
| and few routine jobs at once (`Headroom`), and cheaper reports | 97% | 85% | 60% | 3.7 |
| and a starved turn counts as a wait, status and followers' work are shed | | 72% | 58% | 1 |
| and a starved job counts as stuck only after 500 ms, and a cheaper planner | **99.5%**, with 70,000 units and 1.9 cores | **100%** | 84% | |

The last row has no silent miss and 1% of stray power. It misses the aims of 90% delivered and 3% overshoot: it has 36%. A fifth of the processor was not tried.

## Wrong guesses

- Overdue ticks first got every second turn. A tick is a hundred times as long as a message, so targets starved. They now get half of the time.
- One thread for each core is too many when the process gets a third of one. Twelve ticks then take a second each, and no target can pass its own pool's tick. `Headroom` goes by the CPU that the threads really get.
- The nodes seemed to have 1,300 open files. Those were the profiler's, one for each thread.
- A thread that wakes another inside a lock can lose its core to it, and so hold up all who want the lock.

## Left

- **Cold code.** The compiler takes a fifth to a quarter of a starved node, and the scaled copy needs 40 s before it keeps up. A rehearsal of real traffic before a node is ready would do most.
- **The node's own share is 1.6 to 2 ms a pool-second, against an aim of 0.7.** It is cache misses, spread over the inbox, summaries, timers, the lookout, status and HTTP, with none over 0.4.
  Summaries are still made for each pool, and only share their writes. Echoing clocks by node would halve them, and changes what the fence rests on.
- **Retries are not merged in the node.** Most of their cost is HTTP, which merging does not save. An attempt that joined an earlier one could also get its `accepted` from a node that has since been cut off.
- **Commands for a replaced target are still sent**, and sealing does not give way.
- Collections pause a node with 500 replicas for 50 to 280 ms on a full machine.
