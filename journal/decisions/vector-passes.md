# Passes over flat rows, and no Vector API

**Problem.** A review of 0.5.0 put proof at 3,300 ns a unit-second, and survey, steering and split at 2,000, over three replicas. It set goals of 100 and 120, by vector passes.

**Method.** The calls that each replica's planner got in the lab were captured, and played into fresh planners: 30,000 real units in pools of 5,000 at 95% activation, and 19,200 in pools of 200.
Figures are profiles of the last 70 of 110 s. They are single runs on a busy machine, whose load alone moves them by a quarter. A drill of the larger pools had much the same profile.
[`ReplayBenchmark`](../../rig/lab/README.md#micro-benchmarks) does the same.

| work, in ns a unit-second | pools of 5,000 | pools of 200 | change |
| --- | --- | --- | --- |
| Completing a proof | 540 → 46 | 770 → 140 | It walked ten cache lines of each unit, twice. Now it reads a row of 72 bytes (`Tails`), whose writing is in the row below. |
| Writing rows | 545 → 450 | 1,530 → 810 | A command, or a survey, writes only the part that it changes. |
| Evidence between readings | 570 → 170 | 890 → 315 | Ticks up to the next change of setpoint share their coefficients (`Trajectory.sample`), and a unit's margins are worked out once. |
| Forecast of ringing units | 330 → 84 | 1,690 → 360 | The same. |
| Reachable power | 440 → 0 | 455 → 0 | Each survey worked it out, and only an impossible target reads it. A shard must pass it on, and does so anew every 2 s unless it is near its limit. |
| Status | 460 → 110 | 560 → 200 | Counts come from the table (`Headcount`). Offers and suspects are kept for 4.5 s while usable power is within 0.5%. |
| Steering | 210 → 170 | 3,750 → 1,780 | Effects are kept until a ramp limit changes them. Pinning a variable mends the factorisation. Four sums run at once, from the first step that any move shows in. |
| The same | | 1,780 → 1,200 | [Fewer corrections](no-fighting.md#small-logs). The survey went from 1,820 to 1,220 by that. |
| Split | 180 → 120 | 295 → 200 | A tier has its units' flags, and skips loops that none needs. |
| Noting commands | 960 → 470 | 1,180 → 730 | A renewal touches three of a unit's parts in place of ten. Parts that the read-ahead had missed are fetched (`Fetch`). |
| Reports | 2,370 → 2,090 | 4,020 → 3,610 | The same read-ahead, and a path that is followed once for each reading. |
| The same | about 200 less | | Each report read its meter's error from the enrolment, which was never in the cache. |
| **All**, as CPU time | **7,470 → 4,440** | **24,100 → 14,500** | A later pair of runs, side by side. Both include decoding, and the doubt of the estimate. |

So proof is at about 220 ns and 90 for its rows, against a goal of 100. Survey, steering and split are at about 1,200, against 120. Both are missed.
In one log of 50,000 units a call for a proof takes 1 ms on average, where the review found 60, and a first plan 7 ms.

**Same answers.** Before the change for small pools, all 108 first plans of the larger pools were equal to the byte, and 1,270 of the small ones' 1,296. None of 66,000 outlooks changed its kind.
Proofs differed by up to 606 W in a pool of 20 MW. A paused unit whose goal lies beyond its limit had been put back on that limit at each tick, which its estimate never was. With that put in again,
they were equal as floats. It is left out. With assertions on, every proof checks each row against its unit.

**The gate** passes. Mean delivery was 96.79% with the passes, against 96.78% before. With the rule for small pools and the other changes since 6b0ec3d9 it is 96.70%. Half of that is `real-failovers`,
which lost 3.3 points on the gate's seeds, and 0.3 ± 0.4 on fifty fresh ones. The baseline was not stored anew.

**Two old holes in the proof** showed as false `met`s once the seeds' luck was drawn anew.
- With all meters 5.9% low, the upper bound lay about 1% under the truth, before and after this work: lightly loaded units cannot show their meters' gain. Giving them the pool's mean gain left 0.5%.
  Once loaded units are 4% low on average, all now get the whole 6%. The bound is then within 0.3% of the truth, but for the first second.
- A follower bridged 8 s between readings by a response whose commands landed on time, while they were 2 s late. Such a gap is now bounded by the commands alone, if the link is held up.

**No Vector API.** With `--add-modules jdk.incubator.vector`, JDK 25 warns at each start, and leaves out the archived module graph. And little is left for it: the loops that could run
across units (swings, tier sums, the proof's rows) come to about 250 of the 4,440 ns. The rest is waiting for memory, and branches on each unit's own history. No vector version was built.

**Failed.**
- A kind's fit that waits longer once it stands still halved its cost (320 → 160, and 1,990 → 1,130), and passed the whole gate. But four tests that pin a seed failed, and luck was not told from loss. It is left out.
- Skipping episodes that cannot tell two guesses apart is exact, and gains little: 320 → 265, and nothing that shows in small pools.
- One array for a unit's commands and their stamps gained nothing that shows by itself.
- Taking a new census whenever a unit was set aside saved only a quarter. Among 5,000 units that is every second.

**The compiler's switches stay.** One run each, in ns a unit-second and seconds of compiling:

| `jvm.options` | pools of 5,000 | pools of 200 |
| --- | --- | --- |
| As it is | 5,170, 18 s | 13,860, 23 s |
| Without the loop switches | 4,790, 21 s | 13,880, 24 s |
| Without the inlining switches | 4,840, 28 s | 14,620, 42 s |
| Without both | 5,100, 39 s | 13,620, 43 s |

**What is left**, largest first. A unit is still 18 objects, and fetching them costs 700 ns: one row of 400 bytes would take a third of that. Followers still estimate.
A survey costs about 170 ns a visit, and a third of that goes on the few units that ring or are on probation. In small pools, fitting kinds costs 1,900 ns in their first minutes.
