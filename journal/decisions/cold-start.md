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

The cache is a file of about 80 MB. Making it takes under a minute, and up to 1 GB of memory.
