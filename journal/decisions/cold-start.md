# Surviving the first targets

## The problem

With the predictive planner, about half of the 60,000-unit drills on 8 cores missed targets in their first 10 to 25 s.
CPU by thread showed why: seven JVMs compiled at once, which took 2.3 to 2.5 cores, while the code that they were still
profiling ran several times slower than it would later. Once the machine was full, the compilers fell behind too.

## What was measured

A calm drill of 32 s, 60,000 units and 3 nodes, pinned to 8 cores of an otherwise idle 32-core AMD EPYC machine, four
drills at a time, three runs each (33c0da5 for the first four rows, 77592d4 for the rest). All rows but the first have a
128 MB young generation, compact object headers and huge pages.

- **Late profiling** is `Tier0ProfilingStartPercentage=2000`, `Tier3DelayOn=1` and `Tier3DelayOff=0`.
- **Small jobs** is `FreqInlineSize=120`, `InlineSmallCode=1000` and `MaxInlineLevel=8`.
- **No traps** is `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, so that a first fault throws no code away.

| options | delivered, % | nodes' optimising compilers, cores, 6 to 12 s | pool threads when warm, cores | longest pause, ms |
| --- | --- | --- | --- | --- |
| defaults (G1) | 62.9, 100, 100 | 1.54, 0.84, 0.76 | 1.25 to 1.47 | 224 |
| serial collector | 72.0, 100, 100 | 1.80, 1.12, 0.87 | 1.18 to 1.34 | 410 |
| serial, late profiling | 75.0, 98.5, 100 | 1.87, 2.23, 0.81 | 1.17 to 1.34 | 509 |
| serial, no traps | 95.5, 100, 100 | 0.76, 0.70, 0.58 | 1.32 to 1.49 | 417 |
| serial, late profiling, small jobs | 100, 100, 100 | 0.52, 0.39, 0.45 | 1.36 to 1.41 | 329 |
| the same, no traps | 100, 100, 100 | 0.34, 0.32, under 0.25 | 1.53 to 1.60 | 355 |
| G1, late profiling, small jobs; simulators on the first compiler | 100, 100, 100 | 0.45, 0.37, 0.30 | 1.31 to 1.40 | 99 |
| serial, first compiler only | 100, 100, 100 | 0 | 2.25 to 2.37 | 284 |

The first run of the first four rows met a busy host, and the other rows met no host as busy. So the delivery column
flatters the lower half, and the compilers' column is the better evidence.

## The choice

G1, late profiling and small jobs, in `jvm.options`. Small jobs halve the time that the compilers need, and cost about a
tenth on the pool threads. Late profiling showed no gain by itself, and small jobs were not run without it. The serial
collector, the first favourite, stops a node for up to half a second in its full collections. No traps costs a further
tenth for ever.

A restarted node was then still cold, only for half as long. [Restarts](restarts.md) takes it from there, with the
ahead-of-time cache, and lowers `Tier3DelayOn` to 0.

With these options, at 8cf91dc and on 8 cores, `tidewell drill calm` delivered 100%, and `tidewell bench` 97.9% and 98.2%.
In each a simulator was at some moment 0.7 to 1.2 s behind. On 2 cores `tidewell demo` delivered 97.1% with its 3,000
units, and 86.8% with 10,000.

## Can the compilers be made cheaper?

They take 30 to 40% of a node's first two minutes, when it has not rehearsed. In one node's log of 40,000 units, half of the optimised code after the first half minute was of methods
that a fault had sent back. No package stands out: dispatch has 18% of that code, the estimator 16%, and the protocol's classes 10%.

- **Shallow** is `FreqInlineSize=50`, `InlineSmallCode=500` and `MaxInlineLevel=5`.
- **Early** is `Tier4InvocationThreshold=1200` and `Tier4CompileThreshold=4000`. **Late** is 40,000 and 100,000.

Drills drift by a fifth, so the three nodes of one cluster each got other options. They led 35 pools each, of 15,000 real units in all, for 100 s with no rehearsal, on four busy cores at 32abf83a.
Each row is one run, against another node of the same run.

| change | compilers | the rest, in all | the rest, in the last 20 s |
| --- | --: | --: | --: |
| shallow, with three switches against loop optimisation | −35% | +1% | +5% |
| those three switches alone | −4% | +4% | +5% |
| late | −41% | +19% | +26% |
| early, beside shallow | +13% | −6% | −5% |
| shallow, beside early | −38% | +2% | +7% |
| no traps, beside shallow | −2% | +3% | +8% |
| no inlining of streams, maps and protobuf, beside early | −12% | +4% | +8% |

Shallow and early together looked like a gain of a sixth, also with 48,000 units in six shards. **That was a wrong guess.** A replay of the warm planner needs 2,619 ns a report with shallow inlining, against 2,031.
And a node that has rehearsed has little left to save. Four drills ran side by side on 8 vCPU each of a quiet AMD EPYC, three times, at 0c4c5ed3. The host withheld 380 CPU-seconds in the first round.

| `./tidewell bench` | thousand units for each core | once warm |
| --- | --- | --- |
| **as shipped** | 27.9, 33.5, 35.5 | 30.5, 37.5, 38.1 |
| early | 25.5, 32.6, 33.1 | 29.0, 36.8, 35.6 |
| early, and `InlineSmallCode=500` | 26.7, 34.7, 34.2 | 29.8, 37.7, 36.2 |
| early and shallow | 27.2, 34.2, 33.9 | 29.4, 36.6, 35.8 |

So the options stay, and `jvm.options` names the shallow ones for nodes that restart often.

## Which ways of warming up still gain

There are three: [the rehearsal](rehearsal.md), [the cache](restarts.md), and [practising a takeover](full-size.md). On the same machine, 60,000 real units in 12 pools ran for 96 s.
All nodes were killed at 34.3 s for 2 s, and one again at 82.3 s. Each way acts in its own part of that.

| three runs each | targets missed, all in the restart | pools that delivered 9.7 s after it | 13.7 s after it | thousand units for each core | largest node, GB |
| --- | --- | --- | --- | --- | --- |
| **as shipped** | 78, 81, 71 | 2, 4, 4 | 9, 8, 11 | 22.2, 23.9, 23.2 | 1.02, 1.03, 1.02 |
| none of the three | 98, 68, 71 | 0, 7, 4 | 7, 11, 11 | 20.1, 22.5, 21.6 | 0.80, 0.81, 0.79 |
| early and shallow | 86, 63, 64 | 4, 8, 9 | 7, 11, 11 | 24.5, 25.1, 24.0 | 1.04, 1.00, 0.99 |
| that, with method profiles in the cache | 138, 108, 134 | 0, 0, 0 | 0, 4, 1 | 22.1, 23.5, 23.4 | 1.05, 0.99, 1.03 |

Method profiles again lose, by 8 to 10 s, even with compilations that cost a third less. The aim of 10 s is missed in every row.

**At this size none of the three gains a target, and together they cost 0.2 GB.** A rehearsal alone peaks at 0.9 GB, before the node has a unit.

**Many small pools do need them.** 300 pools of 200 real units ran on 8 vCPU at 6df65011, three times with all three ways and three times with none, side by side.
They delivered 98.8, 99.0 and 98.8%, against 81.0, 93.4 and 83.4%. From 10 to 30 s they missed 81 to 102 targets, against 823 to 2,034. There the peaks of memory were the same, at 1.2 GB.
So all three stay. That run does not tell them apart. The practice has gained only in [its own benchmark](full-size.md), and the cache only [a second until the port opens](restarts.md).

The cache is a file of about 80 MB. Making it takes under a minute, and up to 1 GB of memory.
