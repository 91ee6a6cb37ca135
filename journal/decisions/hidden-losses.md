# A loss that late meters have yet to show

Through the brief's three failures the real fleet lost four targets in 55, and the ideal one lost one. All four followed the hidden drain. The outage and the pause cost none.

## What is possible

The drain strikes at 44.7 s, and takes five bands at once. The target of 44 s is lost whatever is done. That of 46 s needs the loss made up in 1.3 s, which only commercial units can do, and
those that are left have about half the room. That of 48 s allows 3.3 s: 0.3 s to notice, 1.4 s of dead time and cycle, and the rest for homes to move. So two misses, or 96.4%, is the best
without moving load to the homes beforehand.

## Causes

1. A home's meter showed the drain up to 5.5 s later.
2. Meanwhile a fifth of the substitute power was asked of the drained maker's homes.
3. A move's price was set against the quick tiers even when those were full, so homes were hardly called on.

| change, on 8 pools of 1,200 in the lab | delivered |
| --- | --- |
| none | 92.7% |
| prompt units as a sample of their maker, and its likely loss taken off the forecast | 92.1% |
| and a ceiling for each of its units, on the coordinator alone | 89.1% |
| on followers too, with prices set against the tiers that have room | 94.1% |
| with [the kinds fitted](fitting-a-kind.md) | 94.3%; at the drill's own timing, two misses in each of 10 pools |

The first step failed on cause 2. The second was wrongly put down to retests, which were slowed for late meters in vain. In truth the successor had never drawn the conclusion, and loaded
the drained homes again.

That came back on real processes (93.6% on two pools), once followers skimmed their reports. A follower is told at once only of units that are far from their setpoint, and took those that the
coordinator had already unloaded for spared. It now leaves them out of the sample (26a717d1), and a drill of 70 s on another seed lost just the two targets in each pool.

## What did not help

Moving load to the homes sooner, so that commercial units could save the target of 46 s too. At up to five times the pace it saved it in none of 10 pools, cost two points on the sharp signal, and raised
the notice share of calm pools from 12 to 17%.

## A reversal hid the units that were spared

On real processes, a pool once stood at half its target for 14 s. Three in ten of its units had stopped following just as the target reversed, and the coordinator changed. The sound units were being
steered the other way, so none could show that it was spared, and every maker's sample held only struck units. All were given up whole. The lab never met that timing.

A unit that is steered the other way now counts as seen and not struck. And a maker is given up without standing out only if the others show next to nothing. Four families of the lab delivered the same before and after.
