# P1g: A pool overshoots when all its reports are nearly 4 s late

Found by: the lab runs for [P24b](P24b-late-reports-at-a-takeover.md). 5d42f7e7 has it too.

**Shows.** 150 ideal units hold 80% of what was sold, and then all their reports turn late. No node fails. Six seeds each:

| late by | 3.5 s | 3.9 s | 4 s | 4.1 s | 4.5 s |
| --- | --- | --- | --- | --- | --- |
| overshoot | 2 to 7% | 4 to 10% | 11 to 15% | 0 | 0 |

With real hardware, a signal that jumps and a lost leader, one run at 4 s reached 60%. None of the 20 runs with a lost leader had a false `met` or a silent miss.

**Causes.** Each time, units that still followed were presumed to have stopped, and were replaced.

| cause | fix |
| --- | --- |
| When blind steering ended, a unit that was still silent was presumed to have heard nothing since its last report. Its load left the forecast at once. | It is presumed to follow its last blind command until that hold ends. |
| Late reports were taken to mean that commands were void, though commands had come through that same delay. | Only the delay that is new since the last timed command counts. |
| At 4 s, jitter took units in and out of reach. | One that is silent by lateness stays so until its reports are under 3.5 s late. |

| 16 seeds: runs over 3%, and the worst | 3.5 s | 3.9 s | 4 s | 4 s, real hardware, jumps and a failover |
| --- | --- | --- | --- | --- |
| before | 14, 15% | 15, 18% | 16, 32% | 16, 124% |
| now | 0, 0% | 0, 0.2% | 0, 0% | 5, 11% |

At 4 s a run missed 12 targets, and now none. The last column is within what such a pool does [with no fault](P4-overshoot-without-fault.md) at worst, but more frequent.
The three fixes were measured together, beside trials for P1 and P4d.

**Cost.** Units that are truly lost as a blind spell ends are replaced up to a hold later. One that has been silent for over 30 s is still taken to be at rest at once.

**Test.** `ReportsAtTheEdgeOfSilenceTest`.
