# Rehearsing before a node starts

## The problem

In a node's first half minute of targets the compilers take 45% of its CPU, and in a small fleet still a quarter a minute later. We suspected deoptimisation.
The compiler's log of one node of 15,000 real units says otherwise. From 30 to 120 s it optimised 894 methods for the first time, and 174 again, which were a third of the bytes.
So most of it is a long tail of lukewarm methods that reach their thresholds late. More calls before the start shorten that tail, and nothing ends it.

## The options

| Option | Verdict |
| --- | --- |
| Load classes early, as before | Removed. It compiles nothing, and the ahead-of-time cache does the same. |
| **Three throwaway nodes in the process, with the simulator and an operator in a child process** | Chosen. It knows only ports, so it survives any rewrite of the insides, and no client's code enters the node's profiles. |
| The same beside the running node | Not built. The two would share threads and a log. |
| Method profiles in the cache | Measured again, and left off. See below. |

## What it gains

One node of three rehearsed, and another of the same drill did not: 15,000 real units, on three cores of a busy AMD EPYC. CPU seconds of 26 s from the first target, one run each.
Two cold nodes differed by under 5%.

| | rehearsed: all, compilers | cold: all, compilers |
| --- | --- | --- |
| 4,000 units in 6 pools | 9.0, 2.5 | 16.3, 7.4 |
| in 12 pools, with more direct units | 7.3, 1.9 | 12.1, 5.6 |
| that, with profiles from the brief training | 7.4, 1.6 | 12.1, 4.9 |
| 6 pools, with profiles from a whole rehearsal | 6.9, 1.0 | 12.3, 5.8 |
| 8 pools, once followers ran no planner | 8.2, 3.0 | 11.5, 5.2 |
| 12,000 units, and no loop switches | 6.5, 1.5 | 11.8, 6.0 |
| **and one pool of ideal units, and late failovers (f86107ba)** | **4.8, 1.5** | **11.5, 5.7** |
| the same run, from 56 to 86 s | 4.8, 0.9 | 7.5, 2.3 |

**`tidewell bench` showed no gain.** At 9ac9f4ff three ran side by side on 10 vCPU each, first without and then with the rehearsal:

| | thousand units a core, from the first target | once warm | p99, ms | peak memory, GB |
| --- | --- | --- | --- | --- |
| cold | 30.0, 30.4, 30.5 | 33.6, 33.8, 33.7 | 47, 31, 32 | 1.2 |
| rehearsed | 29.0, 28.9, 29.0 | 29.1, 29.3, 29.2 | 34, 34, 32 | 1.55 |

The start no longer costs more than the rest, but the rest was 15% dearer, and that is not explained. The two kinds should have run at the same time: such a host drifted by 15 to 25% between rounds of the next table.
There was also a leak: stopped loops' timers kept 290 MB of the throwaway nodes. f86107ba mends that, and the benchmark has not run since. The aims of 80,000 units and 30 ms are missed.

With one core for each rehearsing node the compiler starves, and nothing is gained. So a drill asks for it only with two.

## The switches

60,000 units after a rehearsal, four drills at a time on 8 vCPU each (6c70ed22), two runs of each kind. CPU seconds of three nodes over 28 s. Then all three were killed, and restarted cold.

| | compilers | pool threads | delivered, % |
| --- | --- | --- | --- |
| As they were | 10.5, 9.2 | 25.5, 23.0 | 64.6, 66.2 |
| With profiles from the brief training | 8.1, 7.4 | 27.0, 23.9 | 63.0, 63.5 |
| and no loop switches | 9.0, 7.5 | 26.6, 21.4 | 62.5, 63.5 |
| that, and no tier switches | 8.0, 8.6 | 23.7, 22.6 | 62.5, 63.0 |
| that, with tier switches and no inlining switches | 15.6, 14.4 | 25.7, 21.2 | 62.5, 63.0 |
| Profiles from a whole rehearsal, and no loop switches | 6.5, 6.1 | 22.4, 20.6 | 63.0, 63.0 |

- **The eight loop switches are gone**: they saved about 1% of the first half minute.
- **The inlining switches stay.** They halve the compiler's work, though a replay of the warm planner is a tenth quicker without them.
- **The tier switches stay.** Their gain is within the noise here, and was measured [for cold restarts](restarts.md).
- **Profiles stay off.** They save 4 to 7% of the first half minute, but all ten runs with them delivered less after the restart than either run without. A whole rehearsal would also double the wait for a first drill.

Nearly all targets of the 13 s after that restart were lost, in every row.

## An overload

A starved node's compilers take a fifth to a quarter of its processor. Part of that is optimised code which meets a branch that it has never taken, and is thrown away just when the node can least afford that.

So the rehearsal ends in a squeeze of 8 s (`Squeeze`). Loops that only sleep take turns with the nodes' own, which makes ticks and targets late and costs no processor.
Busy threads would have starved the compilers too. A slowed `Machine` would have put a second class into the profile of every call on a loop.

Three nodes of one cluster steered 54,000 real units for a minute, and then shared one core for 24 s. Both rehearsals lasted 28 s of targets.

| in the squeeze | optimised methods thrown away | compiled by the first compiler | compilers, CPU s | of the node's CPU |
| --- | --: | --: | --: | --: |
| no rehearsal | 199 | 1,056 | 1.9 | 24% |
| a rehearsal with no squeeze | 170 | 522 | 1.6 | 24% |
| **with one** | 48 | 384 | 1.1 | 18% |

A second run, at b72ce96dd, threw away 47 and 54 on two nodes with the squeeze, and 171 on one with no rehearsal. Their compilers took 20%, 21% and 31%.
The 24 s of calm before threw away 25 to 57. What remains is the long tail of lukewarm methods, which a young process has with or without an overload. Delivery was not scored.

A restart's paths were not added to the cache's training: it already has 94% of the classes that a restarted node loads, and loading and linking take under 3% of the first 15 s.

## Who may warm up

The first rule was that all partners are ready. A drill then killed one node of three, and paused another while the first warmed up. The pool had no majority for 6 s, which it would have had before.
So after a fault a node warms up only with five replicas. A rested node of three did so too at first. In an audit a second node was then paused, and the pool took no target for 33 s: its leader had already dropped the first from the vote. So that exception went. **A restarted node of three thus still comes back cold**, and only a rehearsal beside the running node could mend that.

## What it costs

Without the squeeze it took about 27 s, or 36 s with TLS on three busy cores, and 40 to 50 s of CPU with the child's. The squeeze adds 8 s: on four busy cores it now takes 43 s. The demo and small fleets skip it.
