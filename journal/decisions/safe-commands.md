# Commands that are safe if nothing follows

0.3.0 overdrove quick units, and counted on the next revision to take that back. A coordinator lost just after a jump left 42% of overshoot in the lab. With 200 ms between nodes, the way back always came late.

| design | what it takes | outcome |
| --- | --- | --- |
| a command carries its way back | a second setpoint in the protocol, which today's agents would ignore | not built |
| the overdriven part gets short holds | holds under the fence window, and works only toward zero | not built |
| steering prices the path on which no move follows for 2.5 s | one more path in the solver | chosen (85d1ceb8) |

On `loss-of-coordinators`, 8 seeds of 1,500 units, the worst overshoot was 46.7% without that price and none with it, and delivery went from 99.1% to 99.6%. Energy error there rose from 7.4% to 7.7%. On RegD nothing changed.
Only the side away from zero is priced, since stopping short harms nobody.

The time from a plan to its commit is measured, as the median of the last three, and delays every move of the plan. Moves are at least two commits apart, and no revision is begun that the next target would have to wait for (5af12d38).
With both, all 100 targets that jumped at random were delivered with 200 ms between nodes.

## Targets that jump every period

With no delay at all, a live run later delivered only 71 of 80 such targets. Unlearned priors were the first guess, and wrong: in the lab the misses came as late as 92 s, in runs.
Power would stop just short of a target, by the planner's own stricter margin, when the next one came. Steering then turned back for the old target, which made the new one late, and so on.

Three series of random targets on 6,000 ideal units in 4 pools, 192 scored targets each, in the lab:

| design | delivered %, series 1 | series 2 | series 3 |
| --- | --- | --- | --- |
| 0.3.0 | 100 | 100 | 98.4 |
| turn back for any open target | 93.8 | 100 | 90.1 |
| count an older target as reached within 0.9 of a band | 97.4 | not run | 97.9 |
| that, and press for each target by the time the next is due | 100 | not run | 99.5 |
| never turn back from over ten bands (chosen) | 100 | 100 | 99.5 |

The last is one condition, and left the lab's figures for `calm`, `maker-outage`, `share-trip`, `loss-of-coordinators` and three `real-*` families unchanged (3,000 units, 2 seeds). Ten was the only value tried.
Its price is that a lone spike which a pool is too slow to reach within one period is given up, though the target after it may have had time to spare.

## A higher price on abandonment

`peak-failover` overshot by 17% in one of five runs at 60,000 units, and by 26% on the real fleet. The real fleet overshot as much (24%) on a sharp signal with no fault, so that was the forecast's. With the later estimator the lab gave 7% on that recipe. The ideal one's did not show in the lab, nor on 9,000 units with
cores to spare (0%). Pricing the abandoned path for all 4 s, at three times the weight, was tried in the lab:

| | 23 coordinators lost just after a target, three seeds | only slow units, sharp | real fleet, sharp |
| --- | --- | --- | --- |
| 2.5 s, as it is | 99.1% delivered, 3.0% overshoot | 85.0%, 11% | 85.0%, 24% |
| 4 s | 99.7%, 1.8% | 77.7%, 42% | 86.8%, 14% |

A fleet of slow units cannot reach anything without a move that would overshoot by the fourth second, and steering then swings. It was left at 2.5 s.
