# A house's baseline has a time

## The problem

Under a [declared baseline](declared-baseline.md), the sweep of 0.8.0 found five ways to a false `met`, up to 20 kW off 60, and a split that halved the declared value.
In each, a baseline that was unknown counted as zero, or one that was old as unchanged. Thirteen cases in the lab, with failovers, tests and retirements among them, all failed on 0.8.0.

## The rule

A house is in doubt for any instant after its reading. Such houses may all have stopped, and each may have changed by its own size, which is at least a fifth of its unit's rating.
Without that floor, a house that was last read at zero would have no doubt. The fifth is a judgement, and was not tuned.

| part | job |
| --- | --- |
| `HouseTally` | Sums the baselines of a log's quick and slow units, and their doubt by age. |
| `HouseCount` | Keeps the houses that a leader's sums lack: after a failover or restart, in a split, or never heard. It tells units that leave or join from houses that move. |
| `BaselineDrift` | Gives a verdict one bound for each age. The later a bound reaches, the more houses it doubts, and any that proves the target will do. |
| `HousesDoubt` | Widens a statement's bounds, also where there was no revision. |

## Options

| option | against |
| --- | --- |
| Doubt of a unit's whole rating | It is the only sure bound. By arithmetic, 1% of 5,000 units silent would fill the band of most targets. Not run. |
| Doubt from how far the houses have lately moved | It is zero for houses that were steady until they stepped, which is the case that was found. |
| The larger of the unread houses' discharge and charge, in place of their sum | Run. False alarms were 12.0% in place of 6.1, and 24% in place of 8 in `maker-outage`. Houses that cancel are left to the sizes. |
| Reading no house until a split is over, in doubt | It would end the false `met`, and leave the pool blind for about 35 s for each shard. |
| Keeping the houses of units between two logs as they were, in doubt | Run. Through a split, 61% of sound targets had an alarm, and 25% were `met`. Their former log still hears them, so it counts them. |
| Each baseline in the log or the lessons | It would be exact through restarts, and change every pool's stored data. The last declared value has their sum already. |
| **Waiting for late readings, and doubting the rest** | `met` comes later and less often. |

Sums name no unit, so `MissingHouses` takes the units that went missing last to be the first that are found. If that is wrong, the sum is off, and the group that is left keeps its doubt.

## What it costs

Seeds 811 to 813, with a lead of 60 s and one pool. Each pair is 0.8.0, and 0.8.0 with only this change. No run had a false `met` or a silent miss.

| family | units | delivered, % | called `met`, % | false alarms, % |
| --- | --- | --- | --- | --- |
| `real-calm` | 5,000 | 100, 100 | 100, 95 | 0, 0 |
| `real-everyday` | 5,000 | 100, 100 | 81, 64 | 1.6, 2.0 |
| `real-three-failures` | 5,000 | 95.8, 96.4 | 61, 55 | 3.0, 5.7 |
| `real-failovers` | 5,000 | 99.0, 99.3 | 44, 32 | 6.6, 15.5 |
| `maker-outage` | 5,000 | 100, 100 | 70, 69 | 3.7, 7.9 |
| `share-trip` | 5,000 | 94.6, 94.6 | 76, 73 | 0, 0 |
| those six | 5,000 | 98.4, 98.6 | 70, 61 | 2.9, 6.1 |
| `calm` | 800 | 97.6, 98.2 | 96, 92 | 0, 0 |
| `slow-units-alone` | 200 | 93.2, 92.9 | 0, 0 | 1.7, **39** |
| `slow-units-beside-quick` | 400 | 84.2, 86.1 | 76, **0** | 4.9, **97** |
| `slow-units-long-activation` | 200 | 95.1, 95.5 | 7, 0 | 0.7, **100** |

Through a split into three at second 10, `real-calm` and `calm` with 5,000 units delivered 95.8% on 0.8.0 and 95.2% now. `met` fell from 70 to 60%, and false alarms rose from 8.5 to 14.3%. That later run also has the round's other changes of steering up to its time.

In `calm`, 59% of the delivered targets now get a notice before their `met`, against 6%, since the houses' readings come after the units'.
The simulator's slow units report their houses at once, so 0.8.0's `met` beside them was true there. Real ones do not, and a pool cannot tell the two apart. A pool with no lead is judged as before.

## What stays

A house that changes by more than its size, together with many others, while none of them is read, can still make a `met` false. After an hour's silence a unit is no part of the pool's baseline.
