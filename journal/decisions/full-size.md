# Full size

## The first runs

`large-fleet` and `three-million` ran once each at a46c8286, with `--profile`, on one machine of 32 cores and 126 GiB on which others were compiling.

| | `large-fleet` | `three-million` |
| --- | --- | --- |
| units, and in the largest pool | 1,500,000 and 500,000 | 3,000,000 and 2,000,000 |
| delivered; in the worst pool | 99.20%; 95.71% | **35.8%; 0%** |
| overshoot | 0 | 39% |
| promises; silent misses | all kept; 0 | all kept, with doubts on energy and on the operator's timing; 0 |
| p99 away from faults | 155 ms | never sent |
| nodes and simulators, ns a unit-second | 9,780 and 6,310, or 24 cores | starved |
| a node's peak memory | 6.6 to 8.9 GB | 13 to 21 GB. The kernel killed five |
| export and scoring | 11 and 39 s | 89 and 48 s |

**`three-million` cannot fit this machine.** At the first run's cost it needs 48 cores, and its largest pool took no target from the start, a minute before memory ran out.

## Heaps

A drill allowed each node 12 KB for twice its share of units, whatever the machine: 35 GB. That lost it short references and the ahead-of-time cache, and G1 takes what it may rather than collect.
`Heaps` now slides every process between what it needs and what is ample, until the sum fits, and refuses a fleet whose needs do not. It makes nothing quicker, and `three-million` has not run with it on one machine.

The needs are from histograms at 120,000 units. A node that led a third of them had 3.3 KB live for each, of which 1.5 were bytes (reports, the log, the checkpoint and names), and 0.4 columns of longs. A simulator had 3.1 KB.

## A takeover is cold twice

All 27 misses of `large-fleet` came with its last fault. A node that had restarted 28 s before, and led nothing yet, took over 16 of 22 logs. It needed 2.5 s even for small pools, and 3.6 s for shards. The warm node took its six in 1.2 to 1.6 s.

Our first guess, slow cold code, is only half of it. Code that is not yet optimised counts its calls, and threads that run it together fight over those counters.

| option | verdict |
| --- | --- |
| Rehearse before the restart | [It leaves a pool of three replicas without a spare](rehearsal.md). |
| Give a restarted node a log to lead at once | A handover costs a fence wait, and its first takeover would be a real one. |
| Let cold nodes lose elections | One node then takes all, and it changes the log's timing. |
| Run a planner on a follower's own thread | That thread also sends commands, and votes. |
| **Practise on copies, in one thread of its own** | Chosen. `Practice` copies what a follower has of 1,024 units, and makes a planner of that. Many small rounds, since a method is optimised only after 60 calls. |

`TakeoverBenchmark 20000 8 0 80 0 80 0 80`: eight logs of 20,000 real units at once, up to their first plans, on five cores of a busy machine, alternately.

| | ms | ms of CPU |
| --- | --- | --- |
| cold | 4,036, 2,099, 2,262 | 14,600, 8,820, 8,950 |
| after 80 rounds | 1,205, 1,511, 1,694 | 5,010, 5,990, 5,970 |

The benchmark has one sample and no checkpoint. Its profile still showed methods sent back to the interpreter by cases that the sample lacked, so a node takes 20 samples.
That is by estimate 2 CPU-seconds and the compiling, once in a process's life, and only with 30,000 units at work.

**A warm takeover is still dear:** 17 µs a unit, of which 10 are reports and 3.5 commands. When the site was lost, warm nodes needed 3 s for their largest logs, on a machine with about seven cores to spare. No target was missed only because none was due for 1.8 s.

## The roll call

The slowest targets away from faults, 491 and 631 ms, both came just after a whole minute. Every leader then encodes its roll call, with a builder that runs too seldom to be compiled: 1 µs a unit in a small drill, and 2 to 5 µs at full size.
It now writes the same bytes through protobuf's stream, which is hot. Another thread would have spared the log all of it, but a split waits for that note.
The gain was not timed.

## Cost

The profile at 1,500,000 units is flat. In ns a unit-second: estimator 1,750, survey and split 1,700, dispatch 1,260, sealing 820, compiling 750, reports 590, collecting 580, socket calls 490.
No method has 4%. **The aim of 4,000 is missed**, and no local change can reach it. Followers that kept relayed batches unparsed would save about 200.

| change | its share of that profile | timed alone |
| --- | --- | --- |
| The simulator fetches a task's class, a unit's last message and a report's bytes ahead, and keeps waiting setpoints as numbers | about 700 | 60,000 units without sockets, side by side on busy cores: 3,722 and 4,014 ns before, 3,301 and 3,389 after. The checksum is the same |
| `RunOut` reads a tier once, and not five times | 150 | No. Ten runs of `real-sharp` give the same rows |
| `Leases` fetches its rows ahead | 50 | No. The same |

Left in the simulator: sockets and waking 1,070, packing the history 310, encoding reports 260, and the agent's notes, which make the collector visit every unit.

## The daily work

`rig/chores` at a46c8286, on 80 s of 120,000 real units, once, on five cores: restart 7.3 s, status 1.0, list of units 2.9, export of 80,000 units 12.1, statements 31.5, backup 5.0, its check 2.9, restore 15.2, enrolment 4.5.
It has not run at full size, so growth is unknown. Statements are made pool after pool, and each table reads the record again.

## What failed

Promoting a node's survivors at once (`MaxTenuringThreshold=1`), since copying was a quarter of its collecting. At 120,000 units, one run each on a busy machine, three nodes paused for 1.6 s against 1.3, so it was taken back. It was not tried at full size.

## All of it together

400,000 real units on three nodes, seed 8877, in turn on a quiet machine of 32 vCPU. Every run delivered 100%. The changes were not timed one by one, and false alarms were not compared.

| | a46c8286 | 89a2d85c |
| --- | --- | --- |
| thousand units for each busy core | 88.5, 97.3, 97.2 | 92.4, 97.2, 92.0 |
| p99 away from faults, ms | 93, 51, 60 | 44, 59, 72 |
| the simulator, ns | 7,201, 7,093, 7,053 | 6,812, 6,744, 6,937 |

So the nodes gained nothing that can be measured, and the simulator 4%.

## One machine no longer carries it

At faee0f06 `large-fleet` delivered **86.0%** in one run on a quiet machine of 32 vCPU, and 54% in the worst pool. All five promises held, with no silent miss and one unalarmed. Unasked power reached 11%, and false alarms 30%.
Of the 48 pools, 17% delivered the target of 48 s, just after the maker fell silent, and 52% that of 126 s, in the pause. From 10 to 14 s it was 75 to 85%.
The nodes took 16.7 cores, which is 89,000 units for each, against 102,000 at a46c8286. They peaked at 7.7 to 8.6 GB. The worst simulator was 0.4 s behind.

The checker doubts the history: p07's delivery records differ from its power by 316 of 3,348 kWh, and one record exceeds its unit's nameplate. The history was not kept, so none of this was traced.

d09c1768 then ran once on such a machine, to tell how old the fall is.

| | d09c1768 | faee0f06 |
| --- | --- | --- |
| delivered; at the worst moment, % | 86.0; 0 | 86.0; 17 |
| delivered at 10, 12 and 14 s, % | 90, 98, 100 | 77, 75, 85 |
| unasked power, % | 0.05 | **11** |
| false alarms, % | 22 | 30 |
| median dispatch, ms | 201 | 122 |
| thousand units for a warm core | 84 | 89 |
| largest node, GB | 10.5 | 8.6 |
| the checker's doubts | none | two |

So the fall in delivery came before 0.7.0, or with the hardware: a46c8286 was not run again. The unasked power, the worse start and the doubts may be new, and one run each cannot tell.
