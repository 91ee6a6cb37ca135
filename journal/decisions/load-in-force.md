# A load stays with the log that sent it

The sweep of 0.8.0 found a dozen ways in which a pool forgot, doubled or invented load when a unit or a log passed through a transition:
235 kW for 220 with every target `met`, 242 kW for 120, and 112 kW under a grid limit of 80. Each release had mended such bugs one by one. They had three roots.

- Counting followed standing. `RETIRED` meant gone, handed over, slow or under test, and each meaning dropped the load unless a special case saved it.
- Bounds were divided by ratings, after a fixed 14 s, and no pool or shard saw another's load.
- A new log or planner started from zero.

| | waiting or refusing alone | a row that travels with its unit | **the sender keeps it** |
| --- | --- | --- | --- |
| move, retirement, test | mended, but a dead unit with no timer can never leave | mended | mended |
| split | a large pool always has a silent unit, so it may never split | mended | the heir inherits it |
| restart, restore | not mended | mended | mended |
| shares of a limit | need a wait too | need a wait too | wait |
| stored formats | none | catalog rows, log, backups | none |

A row that travels would also charge a new pool with a load that it never sent, and needs a time that two logs share. So the sender keeps it.

## The parts

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who says what is in force | `InForce`, which each of a log's planners adds to. | The log's rows alone: a row only says "loadable" of a quick unit that answers, and a restored log has none. Every limit would seem overdrawn. |
| What the catalog is told | Three answers: retired slots with a load, overdrawn areas, uneven splits. | The loads themselves: a poll would grow with a maker's outage. |
| A log with no rows | Any replica answers that it has no load, since a row precedes every lasting one. | Only its leader: most pools have no such unit, and would pay for a pass over all units each second. |
| A rising share | All of it waits. | A rise into what is free: the catalog would need each log's load at each later step of the limit. |
| When a split waits | Before its shards are made, and again before each handover. The log does not know into how many it will be split, so it lists every uneven number. | Only before a handover: a pool that is being split lists no units and takes no test, and a dead unit with no timer would keep it so. |
| A retired slot with no row that was never heard | Nothing is presumed. | Its ratings, as for an active one: a restored pool would count every unit that ever left it. |

## What failed

- Counting every retired slot that was not handed over. A suspended or moving unit is never marked as handed over, so parent and heir would both have counted it. `SplitCustody.LEFT` now says that an heir has a slot.
- Counting a retired slot's last reading. The noise of an idle unit would have held its move up, for ever if it has no timer. Only a setpoint counts.
- Waiting for a reading in the old slot alone. An agent that has gone to the new pool sends none ([K319](../bugs/K319-a-move-stranded-its-units.md)).
- Steering by every bound of an unheard slow unit. Three of those bounds were far wider than any load ([K318](../bugs/K318-an-ended-slow-load-was-cancelled.md), [K320](../bugs/K320-a-split-presumed-uninstalled-units.md), [K321](../bugs/K321-a-later-move-was-presumed-loaded.md)).

## The seeded test

On 0.8.0, `TransitionsUnderLastingLoadTest` failed in 23 of the 30 seeds below 40 whose units have a timer or are quick. The other ten did not yet load their units enough to count.
It then found K313, K315, K316 and K317 in the mended code. After K319, seed 96 alone of the first 120 fails: the dead units' 44 kW are counted, but units with late meters, which came back a second before the target fell, leave the pool at 75 kW for 70 for just over a deadline. That is not mended.
