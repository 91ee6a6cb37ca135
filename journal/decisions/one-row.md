# The estimator: a short way, and no single row

**Problem.** At 400,000 real units the estimator took 5,100 of 16,700 ns a unit-second. The aims were 700 ns a report and 100 a command, by one flat row for each unit and responses from tables.
**Both aims are missed, and the row was not built.** This page has what was, and the measurements that turned us from the row.

**Method.** A leader's calls were captured in the lab, for 5,000 real units *held* at 95% and *moving* with the usual signal, and played into fresh planners.
Builds ran side by side in one JVM, taking turns every 100 ms of the trace, on a busy machine. So ratios hold to about 3%, and single figures only to a quarter. A step that should change nothing had to give the same plans and outlooks, byte for byte.

## The roofline

| limit | measured | for a report |
| --- | --- | --- |
| Memory | 6 ns a cache line that lies next to another, with 32 units fetched at once; 20 for one by itself | 32 lines before (190 ns), 17 and the survey's rows now (150), 7 for one row (45) |
| Instructions | About 8 a nanosecond on a shared core. There were no hardware counters, so 256 reports were single-stepped. | About 4,000 for a settled unit, without rows (500 ns) |
| The review's prototype | It has few of the rules, and steers nothing. | 416 ns |

With all units in the cache, a report still cost 560 of its 970 ns, rows left out. So instructions bound it, and no method has a tenth of them.
Dating the reading takes 550, the proof 490, the counter 390, the commands 300, the charge 230 and the link 210. Each is a rule that some fault needs.

One row would save the lines, about 100 ns, and few instructions: each access to an array is checked, which a field's is not.
A second, lean estimator for settled units on a row of three lines would take about 170 ns for such a report in place of 480, by estimate. But the fifth of reports that are not settled cost 1,800 each, which is half of all.
The mean would go from 750 to 530 when held, and from 1,300 to 1,220 when moving. For that it would copy the dating of readings, the test for frozen meters and the confirming of commands, where a slip is a false `met`.

## What each change gained

In ns a report, each against the row above. The first group includes writing the survey's rows, and the second does not.

| change | held | moving |
| --- | --- | --- |
| Before | 1,485 | 1,887 |
| Join all renewals that one report confirms | 1,424 | 1,845 |
| No exam or fit for a settled unit | 1,344 | 1,776 |
| One round of the fit for a known kind | 1,332 | 1,769 |
| Five predictions for a lesson in place of nine | 1,349 | 1,728 |

| change | held | moving | a command, held |
| --- | --- | --- | --- |
| Before | 995 | 1,548 | 214 |
| The four above | 899 | 1,375 | 214 |
| The short way (`Plateau`) | 919 | 1,430 | 222 |
| Fetch only what it needs, with parts in that order and commands next to them | 781 | 1,343 | 205 |
| A lesson after 24 s unless readings are off; no stream over episodes | 747 | 1,294 | 176 |

The short way gains nothing by itself. It pays by what need not be fetched, and by letting the survey leave most of a row alone.

In pools of 200 the fit of kinds was half of all. Searching only where new readings are badly explained took a report there from 5,280 to 3,490 ns, between seconds 40 and 110.

That was before young fits searched in full again (below).

**All together**, on a quiet machine: `ReplayBenchmark` at 2a902f25 and 68c5b8fd, in turn, in ns a unit-second. The survey still wrote whole rows then.

| | before | after | medians |
| --- | --- | --- | --- |
| Reports, `5000 1 12` | 1,475, 1,354, 1,363 | 1,202, 1,302, 1,176 | 12% less |
| Commands | 260, 229, 231 | 209, 230, 209 | 10% less, within the spread |
| Reports, `200 4 30` | 3,639, 3,406, 3,619 | 2,625, 2,815, 2,514 | 27% less |
| Outlooks there, with the doubt of the estimate | 1,542, 1,537, 1,556 | 1,356, 1,437, 1,320 | 12% less |
| Revising there | 814, 774, 866 | 921, 997, 895 | 13% more, not traced |

At 0.76 reports and 0.5 commands a unit-second, that is about 1,580 ns a report and 420 a command. With the survey's lighter rows for settled units too, one run side by side gave 1,441 against 1,909, and 375 against 522.

**Heap.** A planner took 2.1 KB a unit. The estimator gave up 0.2, and the survey's running sums have taken as much. In a drill of 30,000 units the leader held 150 MB and its followers 100 and 98, fixed parts and 55 s of record included.

## What it uncovered

- **Half of all long readings had no change of setpoint behind them.** A unit that reports seldom confirms several renewals at once, and only the last was joined, so it never looked steady.
- **Retests rested on an accident.** An idle unit with a ceiling of zero has steady readings, and only a long one begins a retest. An idle check used to send one the long way every 15 to 30 s.
  Once zeros were joined, `loss-of-makers-told` fell from 89.3 to 67.4%. Now no unit with a ceiling is steady, and it delivers 90.0%.
- **A safeguard had been off for such slow reporters.** A repeated value that the counter disputes is struck from the proof only while the unit is steady. Now that they are, `real-late-counters` proves 9 ± 3 points fewer of its targets.
  Leaving the safeguard off for them gave that back. It is kept on, since the price is a notice and the risk a false `met`. Passing over records above the setpoint gave back only 2 points.

The gate passes, with no false `met` or silent miss. At 7551fe29, with others' changes too, it delivers 96.31% against 96.27%. But `met` is lower in real fleets with faults: by 10 points in `real-late-counters`, and 2 to 4 in three others. Two of those are just inside the gate's limit.

## What failed

| idea | result |
| --- | --- |
| Comparisons in place of `Math.min`, `max` and `clamp`, which take five instructions each | 5% slower. |
| Each stage as its own pass over 64 reports, so that units overlap | 886 against 889 ns. We had guessed that chains of latency bound it. |
| Batches of 20, which fit the first cache | Within the noise. |
| One loop to fetch all parts, and a shorter write of a settled unit's `Tails` | 2% each, which is the noise. Left out. |
| Fewer searches from a kind's first readings on | 163 of 280 small pools fell short after a reversal, against 152. So a fit searches in full for its first 45 s. |
| Tables for ringing | Not built. All stepping of responses is about an eighth of a report when held, and a fifth when moving. Ramp and power limits would still need it. |

Only one rule was dropped: that for a follower's view of a sudden loss. Each trial without a rule costs a whole gate, and there was no processor time for that. So the code grew, from 7,965 lines to 8,454.

## What is left

Reports of moving units: nine parts of about 100 to 250 ns each. Lessons are the largest, and a home takes one from every moving reading, since its inverter's cycle keeps it from counting as well timed.
For settled ones, adding to the proof's ticks as differences would save about 200 instructions, reckoning the charge only now and then 130, and reading reports where they were decoded 170. Each is 3 to 5%.
