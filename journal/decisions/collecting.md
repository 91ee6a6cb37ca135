# What a node stands still for

**Problem.** At full size a node stood still for 30 to 70 ms every 1.7 s to collect. That is over 1% of the time, so it sets the p99 of dispatch.
On a machine with no core to spare it is far worse: three nodes with 500,000 units on 16 vCPU stood still for 20% of the time, and copied 103 MB a second each.

A young collection costs what survives it, and what points at that from the old generation. The garbage itself is nearly free. So the floor is what must last: the log's entries and the setpoints that a successor needs,
by estimate 35 bytes a unit and second. A node copied 180.

## What survived

These are samples of allocations that were still on the heap at the end of 25 s, with 24,000 real units, and collections 1.4 s apart as at full size.

| | % | why it lasts |
| --- | --: | --- |
| batches of reports that a peer may ask for | 41 | They are kept for a second, and each summary began new ones. |
| messages from peers, and entries as proposed | 19 | They are the log's entries, and followers' pieces of the checkpoint. |
| setpoints | 12 | A follower keeps 30 s of them. |
| the leader's pieces of the checkpoint | 6 | Each is renewed after 4 to 20 s. |
| the rest | 22 | Mostly work that was under way. |

Batches and pieces are replaced by others of the same size. So both now use their room again (`SpareBatches`, `PlannerCheckpoint`).

That copied a third less, **and shortened no pause of a large node.** We had guessed that copying was the cost, but half of it was scanning the old generation, at about one card for each unit that the node led.
Each unit pointed to the shift of its kind that it had last followed, and each fit made a new one. Now it has a copy. `rig/same-traces` shows all these changes to be exact.

## What each change gained

The kinds ran side by side on 8 vCPU each of a quiet AMD EPYC, three times, and changed cores each time. Pauses count from 25 s after the first target. Every run kept all five promises, with no silent miss.

160,000 real units in 110 pools on three nodes, with no fault, for 80 s:

| | copied, MB/s | standing still, % | thousand units a warm core | largest node, GB | delivered, % |
| --- | --- | --- | --- | --- | --- |
| before | 30, 28, 27 | 1.9, 1.5, 1.5 | 45.6, 43.6, 44.8 | 2.05, 1.74, 1.80 | 99.5, 99.4, 99.7 |
| room used again | 20, 21, 20 | 1.7, 1.6, 1.6 | 45.7, 45.0, 45.0 | 1.69, 1.69, 1.63 | 99.6, 99.5, 99.5 |
| **and `MaxTenuringThreshold=1`** | 18, 17, 18 | 1.8, 1.4, 1.6 | 46.1, 44.0, 43.5 | 1.62, 1.78, 1.62 | 99.3, 99.6, 99.5 |
| or 0 | 14, 13, 13 | 1.4, 1.1, 1.3 | 46.6, 46.2, 44.0 | 1.90, 1.99, 1.97 | 99.7, 99.5, 99.7 |

The same for 56 s, an hour later. In the second round the host withheld 730 CPU-seconds.

| | scanning, ms/s | standing still, % | thousand units a warm core | largest node, GB | median dispatch, ms | delivered, % |
| --- | --- | --- | --- | --- | --- | --- |
| the bold row above | 4.6, 5.9, 4.8 | 2.3, 2.0, 1.7 | 43.0, 41.1, 43.5 | 1.59, 1.63, 1.56 | 59, 64, 59 | 99.8, 99.2, 99.6 |
| **units copy the shift** | 2.8, 2.8, 2.6 | 1.9, 1.5, 1.4 | 43.8, 41.8, 41.9 | 1.56, 1.69, 1.69 | 55, 69, 59 | 99.7, 99.1, 99.6 |
| and `MaxGCPauseMillis=20` | 3.6, 2.8, 2.7 | 2.9, 1.8, 1.5 | 38.7, 40.3, 41.4 | 1.59, 1.72, 1.57 | 62, 65, 61 | 99.5, 99.4, 99.7 |
| or generational Shenandoah | | 0.3, 0.8, 0.4 | 32.8, 33.1, 33.8 | 2.83, 2.83, 2.83 | 75, 89, 74 | 97.5, 98.7, 99.0 |
| or ZGC, in three later rounds at a887b111 | | 0.3, 0.05, 0.05 | 33.8, 44.0, 44.5 | 2.54, 2.66, 2.69 | 82, 57, 57 | 98.3, 99.6, 99.8 |

ZGC had no G1 beside it. Its log named stalls for memory in each run, and in the first, one pool gave 13% of unasked power. That was not traced. The last four rows also have [quicker threads](shared-threads.md#a-burst-of-targets), which have no spare core to use here.

`./tidewell bench`, which delivered 98.2% in all runs but one of the last row, with 98.0%:

| | standing still, % | p99 away from faults, ms | thousand units a warm core | the paused node, GB | the larger of the others |
| --- | --- | --- | --- | --- | --- |
| before | 0.50, 0.53, 0.49 | 50, 36, 36 | 35.8, 34.2, 39.2 | 1.22, 1.35, 1.33 | 1.05, 1.02, 1.07 |
| room used again | 0.41, 0.43, 0.40 | 35, 34, 33 | 36.8, 34.7, 38.6 | 1.14, 1.17, 1.15 | 1.01, 1.01, 1.00 |
| **and `MaxTenuringThreshold=1`** | 0.35, 0.34, 0.33 | 35, 36, 31 | 37.2, 36.0, 38.4 | 1.14, 1.14, 1.15 | 1.00, 1.04, 1.00 |
| and a heap from 320 MB, with 64 MB young | 0.48, 0.55, 0.49 | 36, 39, 42 | 36.5, 33.9, 37.5 | 1.11, 1.18, 1.20 | 0.88, 0.93, 0.94 |

## The choice

G1 stays, with the three changes. They take a fifth to a third off the time for which a node stands still, and a tenth off its memory. **They save no processor time that can be measured.**

- Shenandoah removes the pauses, but dispatch gets slower. It costs a fifth of the units for a core, and a burst of targets needs just those cores.
- ZGC was as cheap as G1 in two runs of three, with a p99 of 115 and 136 ms against 140 and 177. But it needs 1.6 times the memory, and its bad run was the worst of all. It is worth a run at full size.
- A pause target makes collections more frequent, and hardly shorter.
- Promoting at once gains another fifth, for a sixth more memory. `jvm.options` names it.
- A smaller heap saves 0.1 GB on a calm node, but not on the paused one, and costs pauses and processor.

A large node still stands still for over 1% of the time, so the pauses still bound its p99. It copies about 100 bytes a unit and second, which is three times the floor.
What is left to remove is the parsed setpoints, and the second copy of each entry. Both would need a place outside the heap, and were not built.
