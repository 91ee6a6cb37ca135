# One bucket for a small pool, and what a starved node spends

**Problem.** At half their processor, nodes with 180 small pools accepted 4% of targets. One node was profiled on five shared cores, before the fault and in it.

| ms a second | before | starved |
| --- | --: | --: |
| compilers | 299 | 51 |
| pools' loops | 231 | 69, nearly none of it for targets |
| collections | 31 | 44 |
| units and peers | 45 | 20 |
| the ration, less all samples | | 110 |

There was no election. Retries had opened 400 connections, each with a thread too brief to sample, which is probably the last row. Most refusals were for an echo that the node had itself failed to read.
And commands were lost at followers, whose proof of a majority was over 850 ms old.

| change | why |
| --- | --- |
| A pool under 1,000 units, among over 50 logs, has one bucket | Clouds send fewer batches, and the first coordinator holds every link. The catalog stores it, so the layout's version rises. |
| Such a pool ticks once a second when starved | Ticks are most of its cost. No command rests on a follower's echo. |
| A starved holder relays only to the leader | A follower needs reports only for a takeover. |
| 600 ms of ticks that are all 200 ms late shed everything | The mean took four rounds, by which time retries had filled the node. |
| A starved follower forwards on an older echo | See above. |

**None was timed alone.** In one run each, units' sockets took 26 ms a second with three buckets, and 18 with one, but that node was also shedding.

**A wrong step.** Long ticks first made the picture count as stale, since reports wait for them, so plans were empty. Only a gap between ticks counts now.

**Not built.** A target that waits should hold no thread. Compiling cannot be paused, and a method that a directive excludes is probably never optimised again.
