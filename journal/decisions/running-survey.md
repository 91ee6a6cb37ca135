# A survey that follows what changed

**Problem.** At 400,000 real units, survey and split took 3,800 ns a unit-second, and in pools of 200 they took 7,100. The aims were 400 and 1,500.
Each survey read every row, five times a second, though a unit changes about once. It also went back to every unit that rang or had several commands on their way:
12% of the visits, and over half of a survey's cost.

**Both aims are missed.** A leader's share fell from 1,740 to 960 ns in a pool of 10,000, and from 3,470 to 2,630 in pools of 200. The code grew by 845 lines.

## The design

- **Running sums** (`Totals`, `Tier`). A row is taken out before it changes, and put in after. Sums are integers, so they equal those of a fresh table, as `RunningSurveyTest` checks.
- **Paths** (`Paths`). A moving unit is drawn once for each change, at steps of the clock, and kept in 128 bytes so that it can be taken out. Units that only settle share one gap for each class of settling time.
- **Deadlines** (`Placing`, `Renewals`). A row stands until a time in a narrow column. Scanning that costs about 1 ns a unit, and a wheel would have to be moved by every report.
- **Sets of slots.** Tiers and flags are bit sets, so a split visits only units that are due, idle or flagged.
- **Spent units.** A silent unit whose commands and power have run out is not followed again.
- **Steering keeps its curvature.** Only the steps whose weight has moved by a fifth are added to it, and its root is kept if none has. Streams over tiers became loops.

## What each step gained

A leader's captured calls were played into fresh planners, with 95% or 80% activation for half of the time. Figures are the profile's ns a unit-second under `planner/control` and `Census`.
They include the proof's rows (`Tails`), about 60 and 130 ns. The five builds ran side by side, three times, on four cores of a machine at a load of 100. So differences under a fifth mean little.

| build | pool of 10,000 | pools of 200 |
| --- | --- | --- |
| 74abeb46, before | 1,740, 1,865, 1,503 | 3,471, 3,642, 3,283 |
| 0119e5d6: running sums, paths and sets | 1,257, 1,223, 985 | 3,433, 3,592, 3,067 |
| f5263617: steering, and no streams | 1,039, 1,108, 1,220 | 2,921, 2,792, 3,296 |
| e257a90e: [the estimator's changes](one-row.md) | 1,375, 1,197, 895 | 2,887, 2,592, 2,925 |
| 4ed4c48a: a short write for settled units | 956, 1,008, 940 | 2,633, 2,621, 2,862 |

Drills of three nodes on the same busy cores, one run each, as `--profile` prints the stage. The compiler still took a third of the CPU in all.

| drill | before | after |
| --- | --- | --- |
| 102 pools of 200: 5d42f7e7 against c4e252e7, so also without followers' planners | 6,340 | 4,020 |
| of which steering | 1,850 | 620 |
| 60,000 units in shards, with a maker silent for 25 s: spent units and the short write alone | 2,610 | 1,900 |
| of which following silent units | 670 | 260 |

The one benchmark on a quiet machine gave no figures, since `ReplayBenchmark` printed none at those commits.

## The same decisions

On the same traffic, the forecast differs from the old one by 0.002 bands at the median, and by 0.12 at the 99th percentile. The worst was 0.6, just after a jump, where a forecast
lies between two steps of the clock. The gate passes: 96.78% delivered became 96.75% with the running sums. With all steps and the estimator's, 96.27% became 96.21%, on a gate with more families.
Nine lab cases flipped. On 40 to 800 seeds the old code failed each about as often.

## The roofline

A line that is fetched ahead costs about 20 ns, and the next one to it 6. A unit of the pool of 10,000 has 0.76 reports, 0.51 commands and 0.21 drawn paths a second.

| work, in ns a unit-second | floor, estimated | measured |
| --- | --- | --- |
| Fetching rows, deadlines and paths: about six lines an event | 90 | 125 |
| Taking out and putting in: 60 additions a report | 25 | 150 |
| Working out a row | 30 | 110 |
| Drawing paths: 55 dependent steps of 3 ns | 35 | 90 |
| Splits and their commands: two lines a command | 35 | 145 |
| Steering, course and levers | 30 | 135 |
| What a survey still does | 10 | 50 |
| Census, every 4.5 s | 25 | 85 |
| The proof's rows | 15 | 70 |
| **All** | **about 300** | **about 960** |

No method has over a tenth. The review's 120 counted no rows and no commands.

## Wrong guesses, and what failed

- **Running sums gain nothing in pools of 200.** Those are surveyed three times a second, two fifths of their units are moving, and the sums are cold at each batch of reports.
- **Leaving a row's limits alone while they are within a meter's noise** missed in 45% of settled reports, since baselines wander further. Writing them always is exact, and was no slower.
- **C2's vectorising and unrolling show no gain**: 829 and 947 ns with them, against 824 and 1,016. In small pools it was 2,700 and 2,571, against 2,338 and 2,842.
  The Vector API was not tried. A survey's two passes over all units are under 30 ns together.

## Left

- Rows repeat what the estimator has. Sums that it kept itself would save most of the fetching and working out.
- A moving unit is drawn anew by each report, even one that bears its path out.
- Silent units that ring are followed by every survey until they are spent, and so are the standing orders of units that fell short.
- A small pool steers in every round. Doing so less often would change its decisions.
