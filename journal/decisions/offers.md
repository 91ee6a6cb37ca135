# Offers for tomorrow

## The problem

Every figure of 0.7.0 was of the present, and bids close on the morning before. One status called 1,600 kW covered, 1,329 sellable for a quarter-hour and 225 for four hours. The last allows for no trade within the block, so it is far too low for a desk that trades.

## What it means that an offer holds

It holds if the pool covers it throughout the block: firm, in-time and lasting power all reach it. That is the status's own rule, so an offer that holds raises no finding, and the record can judge it with no activation.
Judging by delivery alone would allow more, but the German signal is almost never at full power, and the record would then say nothing about most blocks.

## The margin

A block's usual cover is the median of like days. Each past block is divided by the usual cover of the other days, and the offer takes a low quantile of all those shares. That needs no distribution, and it says how much history is enough:
99% needs 99 blocks, which is nine days. A quantile of each block by itself would need 99 days. Quarter-hours fail together, so sixteen of them count as one.

These were tried on seeds 1 to 3 of the model below, with blocks of four hours. Each cell is the share that held, and the share of hindsight.

| rule | at 99 | at 90 |
| --- | --- | --- |
| Margin in units of each block's own spread | 98.5, 75.2 | 87.6, 89.4 |
| The same, planning for three quarters of the allowed failures | 99.1, 72.4 | 90.7, 87.0 |
| Margin as a share of the usual cover | 98.8, 76.3 | 88.1, 90.8 |
| **The same, with three quarters** | 99.1, 75.3 | 90.6, 88.9 |
| From the lowest fifth of like days, in place of the median | 98.9, 76.4 | 92.0, 88.7 |
| From their lowest | 99.2, 74.9 | 91.1, 87.2 |
| From their mean less one deviation | 98.8, 76.7 | 91.7, 88.1 |

The first rule was expected to win, since nights vary less than noons. It did not, so the simplest stayed. Without the three quarters, offers held less often than they claimed: one dull day or outage spoils several blocks.
Treating weekends apart gained nothing here (99.1, 76.3 without). It stays, since shops and plants differ far more on a weekend than these houses do.

## Four weeks

The lab takes 20 to 30 s for an hour of even 60 units, so four weeks would take it about five hours for each seed. `WeeksOfCharge` is a model of charge alone instead: 300 units with the simulator's sun and evening peak, the German day of signal from a random start, the product's proposals,
1% of units silent and a maker's outage about once a week. No planner steers in it, so speed never binds, and its firm power is only the sum less the largest maker.

One day of the lab itself, with the fleet and the weather of seed 1, covered from 15% less to 7% more than the model in eleven of its twelve blocks and directions. The twelfth was 60% lower, and bound by speed as the pool began.

Seeds 4 to 8, on which nothing was tuned. The first nine days have no offer at 99.

| confidence, block | held, % | of hindsight, % (aim: 80) |
| --- | --- | --- |
| 99, 4h | 99.0 to 100 | **66 to 78** |
| 99, 15m | 99.2 to 99.6 | **69 to 77** |
| 95, 4h | **94.9** to 98.5 | **79** to 85 |
| 90, 4h | 92.0 to 95.2 | 84 to 89 |
| 90, 15m | 90.3 to 93.7 | 85 to 90 |

**At 99 the aim of 80% is missed.** The makers' outages were the first suspect, but seeds 4 and 5 reached only 75 and 79% without them. Most of the gap is weather: downward cover at noon ranged from 690 to 1,120 kW, and the history cannot know tomorrow's sun.
A weather forecast is the next thing to try. The desk can bring its own through `--forecast`.

## The warning in `schedule apply`

The command works it out after the load, and not the node before it. A month of series takes about a second for each pool, and an award must neither wait for that nor fail with it. So a client of the HTTP API gets only the older warning, by the present moment.
