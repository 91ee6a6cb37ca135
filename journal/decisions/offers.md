# Offers for tomorrow

## The problem

Every figure of 0.7.0 was of the present, and bids close on the morning before. One status called 1,600 kW covered, 1,329 sellable for a quarter-hour and 225 for four hours. The last allows for no trade within the block, so it is far too low for a desk that trades.

## What it means that an offer holds

It holds if the pool covers it throughout the block: firm, in-time and lasting power all reach it. That is the status's own rule, so an offer that holds raises no finding, and the record can judge it with no activation.
Judging by delivery alone would allow more, but the German signal is almost never at full power, and the record would then say nothing about most blocks.

## The margin

An offer starts from a poor day, the 15% quantile of like days. Each past block is divided by that figure of the other days, and the offer takes a low quantile of all those shares. That needs no distribution, and it says how much history is enough:
99% needs 99 blocks, which is nine days. A quantile of each block by itself would need 99 days. Quarter-hours fail together, so sixteen of them count as one.

The first rule started from the median. These were tried on seeds 1 to 3 of the model below, with blocks of four hours. Each cell is the share that held, and the share of hindsight.

| rule | at 99 | at 90 |
| --- | --- | --- |
| Margin in units of each block's own spread | 98.5, 75.2 | 87.6, 89.4 |
| The same, planning for three quarters of the allowed failures | 99.1, 72.4 | 90.7, 87.0 |
| Margin as a share of the usual cover | 98.8, 76.3 | 88.1, 90.8 |
| The same, with three quarters | 99.1, 75.3 | 90.6, 88.9 |
| From the lowest fifth of like days, in place of the median | 98.9, 76.4 | 92.0, 88.7 |
| From their lowest | 99.2, 74.9 | 91.1, 87.2 |
| From their mean less one deviation | 98.8, 76.7 | 91.7, 88.1 |

The first rule was expected to win, since nights vary less than noons. Three seeds could not show that it did. Without the three quarters, offers held less often than they claimed: one dull day or outage spoils several blocks.
Treating weekends apart gained nothing here (99.1, 76.3 without). It stays, since shops and plants differ far more on a weekend than these houses do.

Sixteen seeds (1 to 8 and 101 to 108) could. Each cell has all of them together, at 99.

| rule | 4h | 15m |
| --- | --- | --- |
| From the median, with the margin at a whole rank | 99.42, 73.4 | 99.51, 73.4 |
| From the 15% quantile, alone | 99.48, 75.3 | 99.59, 77.4 |
| An interpolated rank, alone | 99.19, 75.0 | 99.05, 75.6 |
| **Both** | 99.22, 76.9 | 99.20, 79.9 |
| Both, from the 5% quantile | 99.16, 76.7 | |
| Both, from the 10% quantile, with weekends like other days | 99.02, 77.2 | |
| From the 10% quantile, with the mean of the worst 1.5% as the margin | 98.90, 78.1 | |
| The same with the worst 2.5% | 98.47, 80.0 | |

The low quantile is a true gain, since it holds as often. Interpolating only spends what a whole rank left unused. The last two hold less often than they claim, so they lost.
A margin in units of each block's spread plus a constant lost on seeds 1 to 8 (99.13, 75.9). Whether units have left is still judged against the median, since most days lie above a poor one.

## Four weeks

The lab takes 20 to 30 s for an hour of even 60 units, so four weeks would take it about five hours for each seed. `WeeksOfCharge` is a model of charge alone instead: 300 units with the simulator's sun and evening peak, the German day of signal from a random start, the product's proposals,
1% of units silent and a maker's outage about once a week. No planner steers in it, so speed never binds, and its firm power is only the sum less the largest maker.

One day of the lab itself, with the fleet and the weather of seed 1, covered from 15% less to 7% more than the model in eleven of its twelve blocks and directions. The twelfth was 60% lower, and bound by speed as the pool began.

Seeds 201 to 210, on which nothing was tuned. The first nine days have no offer at 99. The [figures](../../docs/figures.md#offers) have the ranges.

| confidence, block | held before, % | now | of hindsight before, % | now |
| --- | --- | --- | --- | --- |
| 99, 4h | 99.44 | 99.35 | 70.8 | **75.0** |
| 99, 15m | 99.59 | 99.24 | 73.5 | 80.2 |
| 95, 4h | 97.07 | 96.88 | 81.4 | 85.1 |
| 90, 4h | 92.83 | 92.43 | 86.6 | 89.1 |
| 90, 15m | 91.84 | 91.57 | 88.0 | 90.0 |

A seed has only 216 long offers, and one outage spoils two. The worst seed held 97.7% at 99, against 98.6 before.

**At 99 and four hours the aim of 80% is missed, and little is left to gain from history.** Over 278 days of seed 300, the best fixed offers with 1% of failures in each block, chosen in hindsight, reach 81.4%.
A method that has 9 to 28 days must estimate a 1% tail from about three outages, and pays six points for that. Failing more often in some blocks and less in others would raise the sum, but each offer would no longer have its confidence.
A weather forecast is the next thing to try. The desk can bring its own through `--forecast`.

## A pool's first minutes

A newcomer has minutes of history, and `--share` gave only the blocks that the pool had been through. Now a block with no figures goes by the least of any time, with a remark. It is the one way to a bid that claims no confidence, so the guess stays there.
The first try took the least speed too, and bid 12 kW downward where the pool could hold 300, since no unit had yet reversed in its first seconds. Speed is now the newest figure.

## The warning in `schedule apply`

The command works it out after the load, and not the node before it. A month of series takes about a second for each pool, and an award must neither wait for that nor fail with it. So a client of the HTTP API gets only the older warning, by the present moment.
If there is no offer to compare with, a note says so, since silence looked like approval.
