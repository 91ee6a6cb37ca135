# Work that fits each unit

Figures are from `tidewell lab`. "Before" is the planner of 0.3.0 under the lab of 0021039e, on seeds 1 to 8 with 4,000 units in three pools. "After" is
steering as of 68c05385, but with quick units following up to 80% of their power, on fresh seeds 101 to 107 with 3,000 units in two pools. A family has about 800 to 1,300 targets, so 0.3 points is noise.
The gain is shared with the new estimator, which came at the same time.

| family | before | after |
| --- | --- | --- |
| a command gap of 5 s, 10 s | 32.7%, 11.4% | 99.9%, 99.7% |
| a meter of 1 s, 2 s, 3 s and late | 75.8%, 18.6%, 16.0% | 100%, 100%, 99.7% |
| reports every 2 s, 5 s | 6.8%, 71.7% | 100%, 99.9% |
| a minimum of 500 W, low targets | 92.1% | 100% |
| ringing of 30% | 87.5% | 88.7% |
| a rest of 20 s to reverse | 94.6% | 90.8% |
| all asleep, 20 s to wake | 77.1% | 86.4% |
| a cloud that polls every 5 s | 87.9% | 96.6% |
| the real fleet: calm, sharp, three failures | 88.2%, 54.6%, 53.0% | 98.8%, 89.7%, 83.1% |

## The lab first

The lab had a coordinator of its own. On the production replicas (4f202583) it showed the swing past zero of a wind-down at once, 25% of the sold power. It also failed a test of a maker's outage inside a blind
spell. The old lab failed that case on 6 seeds of 10, and its one seed had been lucky (3469f5b6).

## Command gaps

Planning a gap as dead time would have made such units useless for 10 s. But zero is always allowed. So these units are nearly full or off, which leaves most of them free to be switched on, and all free to be switched off. A renewal
used to work the setpoint out again from the learned gain, and one watt of difference is a change to a maker's limit. It now repeats the number.

## Minimum power

Nobody states it, and it shows only when a unit has been asked for less. Keeping every total above 550 W needs no learning. What one unit cannot take is offered to the next, and the last tier takes the rest.
At first the rule gave way when over a fifth of the band was left. In a pool of 100 that spread a few watts on every idle unit, too little for any meter to miss, and delivered 7.5%. A remainder is now
placed by going a whole load too far and giving the difference back, which delivers 93%. Units that give only 90% of a setpoint still fall just under 500 W there.

## Sleep and rests

A unit that must wait is left out of its tier, and is readied with 60 W while ready power is under 1.3 times what is sold. Leaving the full load on waiting units gave 87.4% on the real sharp signal against 89.1%: their power came
at a time that nobody knew. Readying itself is within the noise (93.3% against 92.7% with rests of 20 s), since in these two-minute families most misses come before the wait has been learned. Rests of 20 s on every unit
are worse than before. The likely cause is that load now lies on fewer units, so more of them must cross zero later. That was not tested.

## Wear

Units travelled 2.15 times as far as the target on a calm signal. A move went to the quickest tier, and was then handed on to the others, whose rest was by capacity. Load now rests where moves go, which gave 1.52. The rest was overdrive:

| price of a move | travel, RegD | energy error |
| --- | --- | --- |
| 0.09 | 1.65 | 0.98% |
| 0.3 | 1.44 | 1.17% |
| 1 | 1.36 | 1.33% |

0.4 was chosen. Over eight separate hours of RegD (c5f4529b, 1,000 units each), travel is 1.26 times the plain split's, and the worst 1% turn 21 times an hour against 19. On the real fleet travel is 0.59 times that of the plain split, which hunts
there, but the worst 1% turn 40 times against 26: the few quick units cancel the tails of the slow ones near zero.

Slow tiers were first shed at the old pace, which the band allows on a flat target. After a ramp down they still carried half the sold power, with the quick units as far the other way. They now also use the 1.5 s by
which power may trail a ramp. Stray power on the real fleet fell from 12.6% to 0.7%.

## Winding down

Scaling all tiers alike (5af12d38) left 12% of stray power on the real fleet, where tiers can work against each other. Letting go of the opposing tiers first (68613ca8) left 25% when those were the quick ones. Each
kind now waits for the other as the forecast says (2809cb55): 0.5% or less on smooth signals, and 2.9% at worst after a sharp one on the real fleet.

## What did not help

- Strides of 30% on slow units, in fewer steps (85d1ceb8): 94.6% on the real sharp signal, against 96.1% with about the usual stride.
- Giving each tier's model the spread of its units' delays: within the noise everywhere.
- Longer holds for units that report seldom (68613ca8): 97.4% against 97.1% through outages, and 77.9% against 79.6% through trips.

A slow trim on the forecast's steady error gave about a point on the real fleet's three failures and 2.6 with ringing, on 385 targets each, and stays.
