# Steering a forecast

Figures are from `tidewell lab` with 4,000 to 6,000 units. The tuning runs had one or two seeds, so a difference of one or two
misses means nothing. [The comparison](planner-comparison.md) has the final scores.

## Why a forecast

The first planner (a11b019, now `first` in the lab) split in proportion and corrected for the pool's gain. It delivers nearly
all of a smooth signal, and under 60% of a sharp one. A fifth of the fleet needs seconds to settle, and after a step toward
zero the band is 0.3% of the sold power, so their tails alone are many bands wide. Feedback on meters that are 0.8 s old
cannot cancel that. A model of each unit can, and the same model says when a silent unit's power will fade. So substitution,
feedback and "quick units first" became one problem: keep a forecast inside the corridor (a14a319).

The model has the form that the simulator's physics has: dead time, ramp, first-order settling and gain. Its values are
learned from reports alone, but a real inverter that overshoots or has two time constants will fit less well than anything
measured here.

## Revision 0 and the band

A revision 0 whose setpoints are outside the band costs the operator a notice.

| version | sharp signal: delivered | targets with such a notice |
| --- | --- | --- |
| a weak price on the sum (a14a319) | 100% | 40.3% |
| a high price | 99.4% | 0% |
| a middling price | 95.8% | 0.9% |
| a high price, paid only if the forecast shows no added risk; slow tiers drift slowly | 100% | 0.6% |

The first guess, that the price was too low, was wrong. Traces showed setpoints leading power by three bands on a flat
target. Load was drifting to slow tiers, and the sum must lead by the drift rate times their lag. Forcing it back every 2 s
made a dip. Now the drift is limited by lag, and slow units take a base only from a high target that has lasted.

A fleet whose mean gain is under about 0.97 still gets that notice on most targets, since the sum of its setpoints must be
outside the band for its power to be inside.

## The price of a move

| price, and its power of lag | energy error, RegD | throughput |
| --- | --- | --- |
| 0.2, 2.5 | 1.41% | 1.009 |
| 0.06, 3 | 1.21% | 1.046 |
| 0.025, 3.5 | 1.13% | 1.171 |

Delivery did not change in pools of ordinary size. 0.09 and 2.7 take most of the gain before the wear sets in. On a sharp
signal about a fifth more energy goes through the batteries than is delivered, because slow units are left where they are
while quick ones work against them.

## Setting out before the target

Energy error on a smooth signal is the step times the lag, and half the lag is dead time. But RegD keeps its direction, and the last round
leaves 0.2 s before a target is due. So that round already moves toward the expected target (bf05547).

| RegD, 6,000 units | energy error | throughput |
| --- | --- | --- |
| no lead | 0.93% | 1.010 |
| a third of the price of a move instead | 0.81% | 1.037 |
| a lead, with the corridor as it was | 0.81% | 1.011 |
| the corridor gives way by 0.4 of a band, as chosen | 0.73% | 1.011 |
| it gives way by the whole lead, so that a wrong guess is a miss | 0.71% | 1.007 |

In four families with outages and failovers, 11 of 6,600 targets were missed with the lead and 8 without. That is within the noise between runs, and
may be a small cost. A signal of jumps gets no lead.

## A loss, from its first reports

After a drain the reports come in over half a second, and each revision used to cover only those that had come. They are a fair sample, so the rest is now
estimated (2e5056c). Over 120 losses of a fifth to a quarter of a pool, the time outside the corridor fell from 97 s to 83 s, and the misses from 139 to 129.
A meter that starts to count in kilowatts looked like such a loss, and overshot for a second target. Its readings are left out of the sample.

The first target after a loss is missed whatever is done, and the oracle misses it too.

## The base of the slow units

Slow units may shed load only as fast as the band allows, and near zero the band is a tenth as wide. So after an activation they worked against the
quick ones for a minute, and a fault near zero put many bands in doubt.

| slow units take a base | two trips of 15%: longest outside | throughput there | `derate-to-the-limit` |
| --- | --- | --- | --- |
| after 25 s, from a quarter of the sold power | 5.3 to 6.1 s | 1.22 to 1.24 | 88.9% |
| after two minutes (b131a42), which is never in these runs | 3.8 s | 1.10 | 86.7% |
| after 25 s, from 60% | 4.8 s | 1.17 | 88.8% |
| the same, shed 1.7 times as fast | 3.7 s | 1.08 | not run |

Without a base, a pool that is derated must wait for idle slow units. The last was chosen, at 1.5 times (66c53e1), since faster shedding costs a few
targets on a sharp signal with flapping links: 98.8% against 99.0%.

## What did not help

- For a fleet of only slow units on a sharp signal (85.7%): a higher price of moves (85.0% and 83.0%), a lower ramp in the tiers' model (84.9%), a wider
  spread of their delays (84.6%), and three times the weight on the corridor (85.2%).

- Finer tiers at the quick end: energy error 2.07% against 1.99%.
- Revisions at least 0.35 s apart, to save the command budget of an all-slow fleet: 88.5% against 90.3%.
- Sharing each small move among 40 units in pools of a few dozen: 98.2% on a sharp signal, against about 98.7% with 16.
- Pricing a slow tier only against the tiers that still have room, so that it is loaded at once when the quick ones are used
  up: 94.89% against 94.95% over 14 hard families, with more wear. The guess was that this price made power crawl to the
  limit after a whole pool is derated. It is the slow units' own settling: they are asked for all they have within about a
  second, and an inverter at its limit cannot be overdriven.

Capping a large unit's fair share at 1.5% of the sold power is a wash in those tiny pools: about 0.4 points better in an outage,
and as much worse on steps. It stays, because it keeps the loss of one unit inside the band.
- For the all-slow fleet again, 990 targets a row, against 87.8%: sharing large moves by ramp rate so that a tier's units arrive together (86.9 to 88.3%),
  aiming short by a share of the way still to go (87.3 to 88.4%), and 17 changes of weights and of the tiers' model (85.3 to 88.4%). All are within
  the noise or worse. The next design is to try a plan on each unit's own model, and steer again on the difference.
- Moves 0.3 s apart whenever power is outside the corridor. A drain was covered in 0.89 s against 0.93, but `shortfall` overshot by 4.3% against 1.0% when the limits lifted.
- Trusting the first reports of a loss more (0.3 deviations off, not 1): 0.87 s. One unit's trouble would then be taken for many.

## Even load against even charge

`derate-to-the-limit` cuts every unit to about half its nameplate. A proportional split has no unit above that, and loses little. This planner loads
the units with most energy hardest, and loses 13% at once in a traced pool. Both were run, the second on 1,000 units at full activation for two hours.

| a unit is loaded in full if its energy lasts | `derate-to-the-limit` | two hours at full power |
| --- | --- | --- |
| 1.5 hours, as chosen | 90.6% | 78.5% |
| 30 or 45 minutes | 91.2% (30) | 75.7% (45) |
| 15 minutes, and large units are capped at 5% of the sold power, not 1.5% | 93.3% | 72.0% |
| that, with a base after 8 s and half the stride | 96.1% | not run |

Even load saves a target or two at a rare derate, and loses hundreds in a long activation, since units run empty one after another. Even charge stays.

[What the planner costs](planner-cost.md) has a page of its own.
