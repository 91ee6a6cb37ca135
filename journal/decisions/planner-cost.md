# What the planner costs

## The problem

Every replica follows every unit. In a calm drill of 60,000 units in 12 pools, the planner held 21% of three nodes' profile samples. Of that, reports
were 70%, commands 9%, figures 9% and all planning 11%. The aim was to halve it.

To compare versions, the lab's calls into 12 planners were recorded, and replayed on one thread into 36: a coordinator and two followers for each pool.
Only the calls were timed. The harness was not kept. The machine's speed drifted by half within an hour, so only runs made side by side are compared.

## What was built

| change | why |
| --- | --- |
| A replica that does not plan writes its rows only when it reads them, and a renewal is joined to the command that it renews (6305e25). | A follower seldom surveys. |
| The inbox touches both ends of each part of a unit, in short passes. | A unit is about ten cache lines, and any that was not fetched ahead cost a whole wait for memory. |
| A healthy unit that stands at its setpoint and meters just that skips the filter, 11 times in 12. | Seven in ten readings are such, and teach only the gain. |

| nanoseconds for each unit and second, on three replicas | three runs, side by side |
| --- | --- |
| 0.2.0 | 5,870, 5,430, 5,050 |
| ee094f3 | 3,460, 3,750, 3,560 |

That is 34% less, and 29% in the worst pair, so **the aim is missed**. The last two changes took the planner from 21.0% to 17.7% of a drill's samples, in one run each.
Delivery in the lab did not move with them.

## What did not help

| idea | result |
| --- | --- |
| The collector scatters a unit's parts. | A wrong guess: with no collector, and so in the order of allocation, the cost was the same. |
| More inlining, or narrower vectors | Within 2%. |
| Skipping the filter also for a moving unit that meters what was predicted | No gain that showed above the noise, and needless notices rose from 2.0% to 2.2%. |
| Reading a follower's reports in slot order | Not built. A pass in slot order already costs 75 ns a unit, against about 100 for a fetch at random. |
| Followers that drop every second report | Not built. A follower's proof rests on readings half a second apart. |

About two fifths of a report's cost is still the fetch. The most promising design is a follower that only logs the last seconds of reports in a flat
buffer, takes responses from the coordinator, and replays the log when it must judge or lead. Followers are over half the cost, but their status
would have to come from the coordinator too.

## A survey that does not hold up Raft

A survey of 250,000 silent units took over 100 ms, on the thread that also runs Raft, because each was read from its objects. Since 6305e25 a row
says whether its unit is within reach, and carries a silent unit's reckoned power. The bounds of a proof are summed only when an outlook needs them. A unit
out of reach now counts as four others when surveys are spaced, and not as ten. Only the first 60,000 rows may be put off, which bounds what a new coordinator finds waiting.

## One plan for 60,000 units

Reading each unit's objects took 28 ms for a step of 2%, and flat rows took that to 4.4 ms (d9a0555). Three quarters of a plan is still the survey, which reads 9 MB.
Keeping its sums up to date with each report would remove it, but would add to the cost of reports, which is the larger bill.

[JMH](../../rig/lab/README.md#micro-benchmarks) on 5 cores of a shared 32-core machine, in milliseconds. The last six rows alternate the three programs.

| step of 2%: 0.2.0 | now | full reversal: 0.2.0 | now | OpenEMS: read and solve | solve alone |
| --- | --- | --- | --- | --- | --- |
| not run | 1.6, on a quiet machine | not run | 2.7 | 8.3 | 2.2 |
| 2.7 | 2.6 | 4.4 | 4.8 | 38.2 | 7.9 |
| 4.0 | 2.7 | 6.1 | 4.9 | 10.5 | 3.1 |
| 2.5 | 2.7 | 5.6 | 6.9 | 11.3 | 3.1 |
| 3.0 | 3.3 | 5.8 | 7.2 | 13.9 | 3.0 |
| 3.0 | **5.1** | 6.5 | 7.2 | 15.0 | 3.1 |
| 2.9 | 4.4 | 8.1 | **11.1** | 13.0 | 3.8 |

The build of the first row, two commits older, took 2.5 and 2.8 ms when it was run again after the others, against 2.9 twice for the newest. So the spread is mostly the machine's.
The aims of 2 ms and of four times OpenEMS were met together only while it was quiet, and no gain over 0.2.0 is shown.

OpenEMS is `PowerDistribution.from` and `solve` at 0e4ea88, for one cluster of 60,000, timed in a loop for 4 s after as long a warm-up. Plain objects stood in for its
components, which favours it. Reading the limits is its counterpart of the survey.

Three alternating runs on a quiet 32-core machine gave 3.05, 3.07 and 3.58 ms for the step of 2%, against 3.30, 3.49 and 3.85 for 0.2.0. So the aim of 2 ms counts as missed.
