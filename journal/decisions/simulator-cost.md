# A cheaper simulator

## The problem

A drill of 3,000,000 units on 32 cores needs the simulator under 4,000 ns a unit-second. It took about 14,000. A drill now
reports this figure, from 30 s after the first target.

**The aim is missed so far: 9,800 ns with 5% direct units.**

## Where the time went

A sampling profile of a drill of 60,000 real units, on a busy machine, in ns a unit-second:

| | before | after |
| --- | --- | --- |
| The timeline: physics, agents, batches | 8,400 | 3,400 |
| The fleets' threads on links: decoding, ticks, waking the sockets' threads | 1,800 | 1,400 |
| Sockets' threads, mostly system calls | 2,300 | 2,000 |
| Collections | 700 | 400 |
| History files | 500 | 400 |

The second profile adds up to 7,500, where that drill's own figure was 10,100. The difference was not traced.

The same fleet with no sockets cost 7,600 ns at 30,000 units, and 5,200 at 1,000, which fit the cache but bear the clouds' fixed costs.
A unit is about 25 objects, and was fetched nearly six times a second: two upkeeps, a turn to report, and each copy of each command.

A wrong reading cost some time: asked for a sample every 2 ms, the profiler gave one for each 4 ms tick of the kernel, so the first profile seemed half as dear.

## What was tried

Each alone, on a fleet of 30,000 or 60,000 with no sockets, beside the old code on the same busy machine. These are single runs.

| change | ns before | after | kept |
| --- | --- | --- | --- |
| The parallel collector | 7,650 | 8,330 | no |
| The compiler's default options | 7,650 | 7,990 | no |
| Visit a unit only at its turn to report, and run its upkeep and commands then, at their own times | 6,830 | 4,680 | yes |
| Then: branches in place of `Math.clamp` and a division at the limits, and a fused multiply-add in place of `IEEEremainder` | 6,500 for the old code | 3,760 | yes |
| Then: deeper inlining | 3,760 | 3,660 | no, within noise |

Both kept changes together, in whole drills of 150,000 real units in 12 pools on a quiet machine of 32 cores, alternately:

| | run 1 | 2 | 3 |
| --- | --- | --- | --- |
| 18d77de4 | 14,158 | 13,334 | 12,330 |
| 69c345f7 | 9,848 | 10,603 | 9,128 |

All six kept every promise. The last delivered 99.7%, and the others 100%.

## The same physics

Both changes keep the order of every draw and sum. The bytes of all reports of 30,000 units over 90 s have the same checksum as before, and 60 runs of the
gate gave the same rows. The price is that the history hears of a unit later, by up to its time between reports.

## What is left

- Sockets and waking their threads take about a third, and follow the direct units. The recipes for millions have a tenth to a twenty-fifth as many. That size was not measured.
- Physics takes 1,000 ns, in 14 steps a second. A closed form over several samples would change the last bits, so it should wait until no test pins a seed.
- The agent builds a record at each note, and reports are objects until their batch leaves.
- Each thread has its own links to each cloud. Fewer threads would save calls, but nodes would then get larger batches, which is kinder to them.
