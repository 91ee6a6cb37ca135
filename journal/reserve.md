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

## Nameplate for each kW sold

A day of RegD as 96 stretches of 15 minutes, each on 1,000 freshly charged units whose largest maker (26%) falls silent after a minute, for good (c5f4529b). It is not one unbroken day, since the houses' own loads would empty the batteries.

| nameplate | 1.45 | 1.55 | 1.6 | 1.65 | 1.8 | 2.1 |
| --- | --- | --- | --- | --- | --- | --- |
| ideal hardware | 97.57% | 99.88% | | 99.99% | 99.99% | |
| real hardware | | | 97.65% | | 99.65% | 99.70% |

So about 1.57 is enough for 99.9% on ideal hardware. Real hardware gains nothing beyond 1.8, and does not reach 99.9% in these runs, which include 96 cold starts.
