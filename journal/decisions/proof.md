# Proving a target, and the notices that it costs

A target gets no notice only if the meters prove it. [Substitution](substitution.md#proof) has the first versions of that proof.

## One seed in 100,000 hid three holes

Seed 58789 of the seeded simulation called a target of 2,508 W met when power peaked at 2,388 W. The first guess was meter
noise, since the miss was 45 W. It was wrong: the proof had claimed 4,042 W.

A false proof breaks a promise only if the target is also missed, which is rare. So the proved bounds were compared with true
power on every target, in a working copy of the simulation. That shows a hole some thousand times as often.

| version | targets with a bound that was false | hole that was closed |
| --- | --- | --- |
| before | 11 in 1,200 seeds, about 12,000 targets | |
| a reboot no longer clears the doubt, and no learned settling time is used | 17 in 30,070 | Boot ids have no order. A stray report of an old boot looked like a reboot, and wiped the commands in force. That was seed 58789. |
| the replica knows which commands it lacks | 1 in 30,020 | A silent unit was bounded by the commands that this replica had seen. One that had paused, skipped an entry or restored a snapshot had not seen all. |
| the settling time less two deviations (67bdb6b) | 1 in about 60,000, and 2 in 39,943 on fresh seeds | The margin between two readings trusted a settling time that was still the prior. |
| an undated report says nothing of the log (3707b8e) | 1 in 39,964, by 114 W | |

Using no settling time at all was no sounder, and raised needless notices on a sharp signal from 0.9% to 2.1%, and in pools of
60 units from 8.5% to 14.4%.

What is left is the statistical margin, in pools of six units that step at once. It breaks a promise only if the target is
missed by less than the error. So a false proof is rare, and still not impossible.

## Three more holes

c4d2016 closed these. The first and last gave bounds that true power broke.

| hole | now |
| --- | --- |
| A report that still waited in the inbox moved the time of a skipped revision back to its own, so a silent unit was taken to be at rest. | Only a planner's first report sets that time. |
| The doubt after a skipped command lasted for one hold, though the command can be applied a fence window late. | It lasts for both. |
| The margin between two readings counted a move of the upper bound only. | It counts the larger move of the two bounds. |

`ProofTest` has a case for the first two. The count of false bounds above was not repeated afterwards.

## Why needless notices stay

An outage costs each pool 1.1 to 1.4 needless notices, on fleets of 1,500 units with five kinds of signal.

| which target | for each outage | why it cannot be proved |
| --- | --- | --- |
| due within a second of the cut | 0.65 | Its power is reached when the units are no longer heard. They may have tripped. |
| due 2 to 5 s later | 0.3 to 0.55 | A command that left before the silence was noticed may be applied a fence window late, and hold for 3.75 s. |

So the goal of 2% holds for one outage in two minutes, and not for more. Two kinder rules were tried in a working copy. Each row is
1,320 targets in the lab. The last two have three makers' outages in which the units also trip.

| needless notices in percent, and silent misses | meters only | the forecast, if the cloud is down or the socket closed | the forecast, always |
| --- | --- | --- | --- |
| `maker-outage` | 1.7, 0 | 0.1, 0 | 0, 0 |
| `outage-in-steps` | 6.0, 0 | 1.1, 0 | 0, 0 |
| `slow-sharp-flapping` | 5.4, 0 | 5.4, 0 | 0, 0 |
| outages with trips, near full power | 0, 0 | 0, **18** | 0, **18** |
| outages with trips, a sharp signal | 5.7, 0 | 2.5, **5** | 0, **5** |

A bad firmware update can take down a maker's cloud and its batteries together, and no silent miss is a promise while 2% is an aim.
The meters stay the only proof.

One rule was not built. A fleet that drops out at a steady rate could be credited with the least number of harmless dropouts that
its history makes likely. By estimate that clears two fifths of the doubt in a flaky pool of 600 units, and none of an outage's.
