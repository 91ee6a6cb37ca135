# Restarting under load, and the ahead-of-time cache

## The problem

After every process of a cluster had been killed, targets were accepted again after a median of 8 s. The aim is 6.

A restarted node loaded 6,200 classes, and opened its HTTP port after 2.3 s. A profile of its first 4 s with the cache in
place, at 60,000 units and on 2 cores, shows that the rest is plain work in cold code:

| share of CPU | what |
| --- | --- |
| 26% | The compilers |
| 17% | Replaying the log: parsing, enrolling, and serialising each entry again for the record, which 90a854a ended |
| 15% | Reading reports |
| 12% | MQTT and peer sockets |
| 3% each | The catalog, HTTP, the pools' status, and the main thread |

## The options

| Option | Verdict |
| --- | --- |
| The cache with classes loaded and linked (JEP 483) | **Chosen.** |
| The same with method profiles (JEP 515) | Built in cdad615, and taken out in 183e906. |
| Plain class-data sharing | Not built. It needs the same training run, and holds less. |
| A rehearsal inside the node | Not built. It would compete with the replay for the same two cores. |
| Starting parts lazily | Not built. The main thread is too small a share. |
| The first compiler only | The quickest start, but warm pool threads [cost 70% more](cold-start.md). |

The training run is `cli/Rehearsal`: three nodes, 2,000 units and an operator in one process, so that one cache serves
them all.

## What was measured

A drill of 38 s with 60,000 units, in which all three nodes are killed at 20.5 s for 1 s. It ran on 8 cores of a 32-core
AMD EPYC machine whose other cores were overloaded, so runs of one kind differ as much as the kinds do. The kinds of each
group took turns. "Accepted" is the time from the restart until a pool accepts a target. Nearly half of the scored targets
fall in or just after the outage.

| | port open, s | accepted, median pool, s | the last pool, s | delivered, % |
| --- | --- | --- | --- | --- |
| **183e906** | | | | |
| no cache, `Tier3DelayOn=1`, as before | 2.2, 2.3, 2.5 | 5.5, 6.2, 5.8 | 6.2, 7.7, 7.5 | 64, 61, 64 |
| classes, `Tier3DelayOn=1` | 1.4, 1.3, 1.5 | 6.1, 5.2, 5.0 | 7.4, 6.2, 6.3 | 58, 67, 66 |
| **classes, `Tier3DelayOn=0`** | 1.6, 1.3, 1.5 | 6.6, 4.8, 4.7 | 9.0, 5.5, 5.7 | 61, 67, 70 |
| **183e906, each node on 2 cores** | | | | |
| as before | 2.3 | 5.4 | 6.0 | 54 |
| **classes, `Tier3DelayOn=0`** | 1.2 | 3.4 | 5.2 | 67 |
| **2e5056c, each node on 2 cores** | | | | |
| no cache | 1.7, 1.7, 2.2 | 4.3, 4.7, 5.4 | 5.5, 6.3, 6.5 | 64, 70, 68 |
| classes | 1.6, 1.3, 1.3 | 4.5, 3.5, 3.5 | 5.3, 4.1, 3.8 | 63, 73, 59 |
| classes and profiles | 1.2, 1.4, 1.3 | 4.7, 4.7, 6.6 | 6.9, 6.0, 8.5 | 73, 70, 51 |
| **2e5056c** | | | | |
| no cache | 2.6, 2.5, 2.3 | 6.9, 5.9, 6.2 | 10.2, 7.1, 8.5 | 61, 61, 67 |
| classes, `Tier3DelayOn=0` | 1.6, 1.9, 1.5 | 5.8, 5.6, 5.6 | 8.6, 6.3, 6.9 | 59, 61, 60 |
| classes and profiles, `Tier3DelayOn=0` | 1.5, 1.9, 1.6 | 6.7, 7.9, 6.6 | 10.6, 14.6, 11.0 | 57, 46, 47 |

The last run of the last row broke promise 3, with one silent miss. All others kept the five promises.

- The cache gains about a second. No gain in delivery stands out from the noise, and the aim is met only in some runs.
- `Tier3DelayOn=0` rests on two runs on other machines more than on this table. With profiles, they delivered 414 of 576
  targets with it and 362 without.
- **Profiles were the wrong guess.** The first run with them cut the last pool's wait from 9.2 to 5.4 s, and they do halve
  the time that a fresh cluster takes over its first target. But a restart meets the whole fleet at once, and there they
  lost. The likely reason is that they have the compilers start on everything, in the seconds when cores are scarcest.

## On three machines

Three nodes of 2 vCPU with TLS, a simulator and a desk of 4 vCPU each, 60,000 units for 150 s, and one node killed for
good at 80 s (183e906, one run each). All five promises held. Clocks were corrected, and known within 9 ms.

| | delivered | dispatch p50, ms | p99 before and after the kill, ms | first target accepted in all pools, ms | memory of a node, MB |
| --- | --- | --- | --- | --- | --- |
| the release archive | 99.9% | 31 | 320, 321 | 307 | 690 |
| a clone | 100% | 37 | 386, 400 | 704 | 695 |
| the archive with no cache, `Tier3DelayOn=1` | 100% | 33 | 395, 393 | 962 | not read |

The aim of 150 ms is missed, and **cold code is not the cause**, as had been supposed. After the first 6 s, every target
was accepted within 100 ms but for one instant, and the p99 is the same after the kill. So the time goes between
acceptance and the arrival of the last command. The likely cause is [an empty revision 0](ticks.md#an-empty-revision-0).

## What it costs, and what can go wrong

Making the cache took 16 to 20 s on those 2 cores, after a build of 13 to 15 s with every library at hand. That more than
doubles the wait for a first drill. A node never waits for it: under systemd a second unit makes it, since after a patch
of the JDK an `ExecStartPre` would have added those seconds to a crash.

The JDK's manual says that a cache which does not fit is passed over. Before 25.0.4 that is untrue of a changed jar
(JDK-8377932), and old classes would run. So the launcher names the file after the jars, the JDK and the options. With
`VerifySharedSpaces`, an overwritten, a truncated and an empty cache each cost only a warning, and so did `-Xmx40g`.

Both units pass `systemd-analyze verify` (systemd 252). The node's exposure by `systemd-analyze security` fell from 8.5 to
1.7, and its filter allows every system call that the rehearsal made under `strace`. Neither unit has run under systemd.

## Where a restart's seconds go

**The aim is missed.** It is 10 s from a restart of all nodes until 60,000 units deliver. Only four cores of a busy machine were at hand, so these drills have 20,000 real units in six pools. All three nodes are killed for 2 s.
Nodes, simulator and operator share those cores, which is about one for each node.

| step, in one traced restart | seconds |
| --- | --- |
| The JVM starts, and the logs are read from disk | about 2.5, and 0.7 more until the last node is up |
| Roll calls and elections | 0.7 to 1 |
| Each replica applies the 150 to 210 entries of its log. Only the leader's first commit says that they count. | 1.4 to 2.8 |
| The fence, counted from the start | 0 to 0.3 more |
| First reports, figures and plan, until the first new entry is committed | 1.4 to 2.2 |
| Power comes into the band | 3 to 5 |
| In four restarts of five: [pools are set aside](../bugs/P239-a-restart-taken-for-an-overload.md) | 6 to 8 |

The last row was the largest, and is gone. The others are cold code on full cores. In the first 8 s the compilers take 38% of the nodes' processor, applying entries 11%, and reading reports about as much.

| each by itself, in seconds after the restart | restarts | the median pool accepts | the last does | the median pool is in its band | the last is |
| --- | --- | --- | --- | --- | --- |
| As it was (45f9ffe4) | 3 | 8.4 to 8.8 | 16.4 to 18.0 | 14.8 to 20.6 | 21.7 to 23.5 |
| **A start is no overload** | 4 | 8.6 to 11.1 | 10.1 to 13.1 | 12.7 to 14.8 | 15.2 to 20.8 |
| The same at 16e9e175, with the kinds in the catalog | 1 | 9.9 | 11.9 | 13.1 | 14.6 |
| The optimising compiler's threads at nice 19, from outside | 3 | 6.8 to 7.1 | 6.9 to 8.1 | 11.9 to 12.8 | 13.2 to 21.4 |

The first and the last row took turns in one drill. The others are drills of their own, so the machine's drift is in them. All kept the five promises.

**The nicer compiler is not shipped,** though it gains 1.7 s. A process without privileges cannot raise a thread's priority again, so a node that is full would stay cold for as long. Part of its gain also went to the other processes on those cores.

**Not tried.** A replica could apply its log while it waits for the roll call, if it stored how far that is committed. On full cores that only moves the work, and on a node with cores of its own it would save up to a second.
