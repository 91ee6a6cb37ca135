# A reserve that plans keep

In 0.3.0 the reserve was a figure. The survey now sums usable power by tier and maker. For each failure domain, what would stay uncovered is linear in the tiers' loads. So the plan works out the usual loads and the
safest ones, and goes just as far from the first toward the second as the worst domain needs.

`tidewell lab --planners tidewell,no_reserve` compares it. These are 8 seeds of steering as of 4ca30289, on fleets whose quick units belong to one or two makers, at 90% activation, with a loss every 20 s.

| fleet and loss | without | with | travel without, with |
| --- | --- | --- | --- |
| 1.4 kW of nameplate for each sold, silences | 98.0% | 98.7% | 3.05, 2.77 |
| the same, trips | 81.3% | 82.6% | 3.03, 2.79 |
| `loss-of-quick-makers` | 96.4% | 96.4% | 3.17, 3.06 |
| `loss-of-the-quick-maker` | 97.7% | 98.1% | 2.45, 2.44 |

Three fresh seeds at 9dd7ce89 gave 1.2 points on trips, and nothing on silences.

The hope was half the misses, and the gain is a third at best. In a tight fleet the quick units fill up, so the slow ones carry much even without a reserve. And a trip costs its first target or two whatever is held back.
Through losses the reserve saves wear, since less is moved in haste. On the calm real fleet it added 0.04 to a travel of 1.61.

Asking for cover within 1.1 s or 0.8 s and not 1.7 s loads the slowest units hardest. That gained nothing, and with no slack around the duties it lost two points on trips and added a fifth to travel. Building the reserve two to four times as fast gave up to half a point.

The slack of a quarter around each duty turned out to swallow the reserve in a tight fleet: the uncovered power was no lower with it than without, and its test passed by the luck of a seed.
So there is no slack while a reserve is being built. With two quick makers and 1.5 kW of nameplate for each sold, three seeds then left 176, 27 and 0 kW uncovered, against 596, 186 and 510 kW with no reserve.
Over seven families (one seed, 1,500 units in 3 pools) delivery went from 92.15% to 92.37%, which is noise, travel from 1.89 to 2.01, and notices from 17.1% to 18.4%.

A bound on each maker's load within a tier was not built. Load is shared by usable power there, so a maker that owns most of a tier carries most of it.

## Why it gained so little, and the second design

A dump of the tiers before a trip showed the cause. The safest loads first filled every tier to what its energy favours, about half its power, so quick units stayed half loaded whatever the reserve asked. That is also why asking
for quicker cover had gained nothing. One seed of 3,000 ideal units, percent delivered:

| | `quick-makers` | the same at random times | one quick maker | travel there |
| --- | --- | --- | --- | --- |
| as it was | 97.7 | 95.8 | 96.2 | 2.75 |
| slowest first, whatever the charge | 98.5 | 97.3 | 97.3 | 2.23 |
| and cover within 1.1 s | 98.1 | 97.3 | 97.7 | 2.12 |
| and to 97% of their power, twice as fast | 98.5 | 98.1 | 100 | 1.83 |

The last cost a tight fleet 1.8 points on a sharp signal, where loaded slow units are a drag. So the quicker cover and pace apply only under a steady target, and no tier is loaded beyond half an hour's charge (1ae46c8a).
On the real fleet a wandering baseline also put fully loaded rationed units just over their limit, and within its gap such a unit can only go to zero. Letting its inverter clip that gave 1.8 points in `tight-outage` (9d8017f4).

Two fresh seeds of 4,000 units in 4 pools, at 1a50df0c, without the reserve and with it:

| | delivered | travel | turns an hour | notice share |
| --- | --- | --- | --- | --- |
| `loss-of-quick-makers` | 96.4, 97.7 | 3.17, 3.00 | 66, 143 | 20, 19% |
| `loss-of-the-quick-maker` | 96.2, 100 | 2.42, 1.80 | 126, 74 | 12, 10% |
| `quick-makers` | 98.1, 98.5 | 3.14, 3.00 | 60, 165 | 21, 20% |
| the same, real fleet | 96.9, 98.1 | 3.76, 4.84 | 159, 170 | 46, 74% |
| `tight-outage` | 93.2, 93.4 | 2.10, 2.43 | 21, 62 | 11, 10% |
| the same, real fleet | 90.5, 93.0 | 2.32, 2.87 | 65, 91 | 42, 56% |

In the first four rows the misses fell from 65 to 30, and 26 of those are the moment of a trip. The price is more changes of direction on lightly loaded quick units, and on the real fleet a quarter more travel and many more notices,
since its slow units are badly seen. A pool that is run until it is empty (90 minutes at full power, 400 units) delivers 81.0% and not 81.9%.

## What is possible

- **`quick-makers`** trips its maker just as a target is due. On real processes the drop falls between two samples that belong to the target before, so both are lost, and 96.9% is the most. One run of 9,000 units gave that, with 1.4 s outside.
- **`tight-outage`** counts a target as possible if the maker returns within its 4 s, but power must be in the corridor from its due time. Of 15 such misses on the ideal fleet above, 11 were due while the pool was still short, and 4 within a second
  of the return. The real fleet had the same 15, and 6 others. So the share of possible targets depends on how many pools go short. One run on real processes, in which one pool of three did, gave 98.0%.

## Nameplate for each kW sold

A day of RegD as 96 stretches of 15 minutes, each on 1,000 freshly charged units whose largest maker (26%) falls silent after a minute, for good (c5f4529b). It is not one unbroken day, since the houses' own loads would empty the batteries.

| nameplate | 1.45 | 1.55 | 1.6 | 1.65 | 1.8 | 2.1 |
| --- | --- | --- | --- | --- | --- | --- |
| ideal hardware | 97.57% | 99.88% | | 99.99% | 99.99% | |
| real hardware | | | 97.65% | | 99.65% | 99.70% |

So about 1.57 is enough for 99.9% on ideal hardware. Real hardware gains nothing beyond 1.8, and does not reach 99.9% in these runs, which include 96 cold starts.

## Safe to sell, again

With the later planner far less is needed, and the status had become 14 to 30% too careful. One pool of 500 units whose largest maker has 30%, and 5 minutes of RegD from every 20 of the day, each after that maker's loss.
That is 10,650 targets, or 5,250 where starred. The misses at the loss itself are left out, since a day has one loss and not 71. They were 5 at most.

| `nameplate_ratio` | 1.45 | 1.53 | 1.55 | 1.60 | 1.62 | 1.66 | 1.72 | 1.74 | 2.12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ideal hardware | 95.68%* | 100% | | 100% | | 100% | | 99.94% | |
| real hardware | | | 99.83%* | | 99.94% | | 99.98% | | 99.99% |

| the ratio that the status asks for, at 8 moments | ideal | real |
| --- | --- | --- |
| what a unit reaches by the deadline, less 3% | 1.72 to 1.84 | 1.79 to 2.36 |
| in 4 s, with sleepers counted and no 3% | 1.67 to 1.70 | 1.68 to 1.87 |
| **in 6 s** (1a50df0c) | 1.62 to 1.65 | 1.59 to 1.71 |
| in 8 s | 1.60 to 1.63 | 1.58 to 1.67 |

The real fleet needs between 1.55 and 1.62, so the status is about 5% careful, and its lowest reading lies within that span. The ideal one needs 1.53 or a little less, so there it is at least 6% careful, and misses the aim of 5%.
Most of that is the allowance for random dropouts, which is large in so small a pool. With 8 s the real fleet would have had no margin. The 6 s are fitted to these two fleets, and stretches of 5 minutes do not try the limit by energy.
