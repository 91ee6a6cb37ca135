# A grid limit becomes a quota for each unit

**Problem.** A limit bounds the sum of an area's delivery across pools and shards, and may be zero. Each log plans alone, and steering
sees a few tiers, not units. [The catalog's side](limits-in-the-catalog.md) has its own page, and [the rules](../../core/planner/README.md#grid-limits) are beside the code.

## Between logs

| Option | Verdict |
| --- | --- |
| One owner lends room as pools need it | It wastes least, but puts a message and a lease on the path of a target. Not built. |
| The catalog gives watts to each log | Every split and prequalification test then needs a handshake. Not built. |
| **A part for each pool, and within it by ratings** | Room goes with a unit wherever it is active. No partition can break the sum. |

**What a fixed division costs.** This is reckoned, not measured. If an area's units are spread evenly over n pools and only k of those want
all that they can get in one direction, k/n of the limit is used, where a perfect division would use as much as those pools' units can give.
Opposite deliveries do not cancel either. When all pools are called together, which is when limits bind, the two are the same, unless one pool's
units there are silent or empty. Units on their way to a shard take their room along: during a split into three, saturated areas used about half of their limits, against 97 to 99% otherwise.

## Within a log

A constraint for each area in the steering problem would turn a few tiers into thousands of levers. Clipping commands after the split
would leave steering counting on power that it cannot have. A quota that bounds usable power needs neither: the reserve, shards' shares, verdicts and substitutes all follow from usable power already.
It follows from commands and reports alone, so a successor needs nothing new.

| Change, by itself | Without | With |
| --- | --- | --- |
| Quick units first, not all in proportion. 600 real units, 10 of 30 areas at 20%, 15 seeds: `real-sharp` | 90.2% delivered, 0.394 commands a unit and second | 92.1%, 0.345 |
| The same, `real-three-failures` | 93.6%, 0.387 | 94.2%, 0.346 |
| The same, `real-losses` | 84.5%, 0.473 | 84.5%, 0.417 |
| Shedding for a zero limit 45 s ahead, not 13 s. 400 real units, 8 seeds | over by 10 W for 12 to 33 s | 1.1 s at most; with 33 s, 12.7 s. It is now 53 s. |

Quick units first has a price: in a limited area slow units earn less, and quick ones wear more.

## What failed

- **Areas of one to five real units** passed their limits for up to 12 s. Inverters round setpoints, and stop when a wandering baseline takes the total under their minimum.
  A margin of 100, 200 or 300 W plus the learned minimum still left 8, 13 and 7 s. 550 W for each unit, added as squares and less the 3% tolerance, left none
  (measured together with the next fix). It costs 4% of the limit with 75 units at 10% of their ratings, and nothing with 300 at 20%.
- **Each enrolment freed an area for one revision.** Whether it bound was judged from rows that still had its quotas. It showed in splits.
- **The first drill on real hardware passed a zero limit for 7.1 s.** The lab had shown the cause, and I had put it aside as 0.04% of the ratings: a released unit that must turn rests
  for 20 s, and its lost baseline is delivery. A zero limit that is loaded under a minute ahead still has that remainder.
- **A wrong guess.** Charging seemed to use 3 points less of a limit, so I raised the least share of a unit from 25% to 40%. That changed nothing: the test divided by the discharge ratings. The 40% stayed, with no measured gain.

## Results

The lab, at 1f72c152: one pool of 4,000 units, 200 areas, 40 of them at 20% of their ratings, two makers' outages, a killed coordinator and a split. Seeds 101 to 106, not tuned on.

| Fleet | Longest over 3% | Delivered, no limits | With limits |
| --- | --- | --- | --- |
| Ideal | 0 s | 100% | 100% |
| Real | 0 s | 95.4% | 92.7% |
| Real, with nameplate 1.6 times what is sold, not 2.4 | 0 s | 79.2% | 68.8% |

The limits take 16% of the nameplate, so a pool that has sold that power misses: sellable power says so ahead.
The first version ran 84 families with 400 units, 8 of 16 areas at 20% and 4 seeds each, with no sample over 3%.
A limit that is loaded as it starts is reached by real hardware in 3.2 to 4.3 s.

Drills of `grid-limits` with 8,000 units in 4 pools, before the fix for zero limits: ideal hardware (seed 902) was over for 1.0 s at most and delivered 100%;
real hardware (seed 901) had the 7.1 s above, and delivered 98.6%. After the fix, real hardware was never over, on seed 901 or on the new 903, whose zero limit began at 95 s. Both delivered 98.6%.

**CPU.** The lab with 5,000 units for 400 s on a quiet machine, in seconds of user time, simulator included. 068bdf11 ignores the scenario's limits, and 1f72c152 keeps them.

| | Ignored | Kept | Medians |
| --- | --- | --- | --- |
| 200 limits, none binding | 72.3, 75.2, 61.1 | 74.3, 65.0, 72.8 | +0.7% |
| A fifth binding | 69.9, 72.6, 63.3 | 80.0, 64.9, 72.1 | +3.2% |

Runs differ by 10%, so this does not resolve 5%. A limit that does not bind costs one read of each unit's row each way in a survey, and changes no sample of power.
