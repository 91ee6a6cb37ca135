# The baseline

`baseline` is commit 33c0da5. `./tidewell bench` runs the fixed drill there and on every later commit, and prints its figures last.

## Why this commit

The first whole system (01ed593) had a plain planner. It kept the five promises on every shipped scenario, but the seeded simulation
showed that it could call a missed target met, so its tests were red and it could not be the baseline. 33c0da5 is the first commit with
`.ci/run` green. It already has the forecasting planner, which makes it a hard baseline for delivery and an easy one for cost.

## Its scores

60,000 units, 3 nodes and the simulators together on one 8-vCPU virtual machine, one run each. A second scorer, written apart from the project, found all five promises kept, no
silent miss and no doubt in every run, and agreed with the project's checker.

| scenario | plain planner, delivered | baseline, delivered | in faults | p99 dispatch, ms | units for each core |
| --- | --- | --- | --- | --- | --- |
| calm | 99.1% | 89.4% | | 690 | 17,300 |
| maker-outage | 94.7% | 92.9% | 100% | 614 | 18,200 |
| stale-reports | 47.6% | 92.9% | 96.4% | 665 | 18,000 |
| paused-coordinator | 99.4% | 97.1% | 100% | 419 | 18,900 |
| three-failures | 51.4% | 82.1% | 95.8% | 1,078 | 15,900 |
| partition | 99.2% | 93.8% | 100% | 391 | 17,800 |
| shortfall (132 of 660 impossible) | 68.0% | 70.6% | 27.8% | 596 | 16,600 |
| PJM RegD, 10 minutes | | 98.4% | | 134 | 20,800 |
| `bench`, two runs | 65.5% | 91.2%, 94.6% | 91.3%, 94.4% | 282, 249 | 20,100 |

The plain planner ran at 27,000 to 37,500 units for each core.

## The surprise

The baseline delivered *better during faults than outside them*. Most of its misses were in the first 25 s. We had assumed that a
better planner could only help, and had tuned it in virtual time, where computing is free. On real machines it doubled the nodes' CPU,
and its cold code filled all 8 cores before the JIT compiler could catch up. The same code had 100% whenever the machine kept up.

That is also why ten minutes of RegD gave 98.4% here against the 99% wanted, and 99.4% in another stretch of the signal a few commits
earlier. The lesson is that CPU is part of the delivery rate, and that a gain in the lab counts only once a cold cluster has shown it.
