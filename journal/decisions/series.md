# A record of every second

**Problem.** A grid operator wants a pool's power by the second. A new user's only curve came from their own IEC 104 logger: revisions hold allocations, and statements quarter-hours.
The aim was both what was shown live and what the records settled, sealed, with a day read in 2 s at any size, and at almost no cost to 1,000 pools.

**Decision.** The coordinator notes its status figures once a second, and they ride on its next revision. Three minutes after each quarter-hour it runs the statement's own code over that time,
and the result rides on the next cut as a *page*. Each segment lists where the newest pages are. A pool at work logs no entry more, and one at rest notes nothing. As it comes to rest, its last pages need a cut or two of their own.

| option | why not |
| --- | --- |
| An entry a second, or a minute | 1,000 pools would sync 1,000 or 17 times a second more, also at rest. |
| Settle at each query | A statement reads about [20 million rows a second](archive-figures.md), and a day of 60,000 units has about a billion. This stays as `--resettle`, and for old archives. |
| Sum each segment's records as it is built | A second, cruder owner of the pool's power: no falls, no dating, and no time for a late record. A day of 47 shards would still open over 100,000 files. |
| A cache on each node | Three times the work, and in no backup or checkpoint. |
| Read live figures from the revisions alone | A day of 50,000 units is up to 2,700 segments, each with every unit's ratings. So pages repeat them. |

Only the chosen one was built. The others' numbers are arithmetic.

## Measured

`SeriesFigures` makes a whole day with five revisions a second, as a pool with shards has, and reads it just as it ends, so that its last quarter-hour has no page. Only 20 units have rows.
That is fair to the read, which opens no row and no shard: `SeriesTest` reads a day whose rows are damaged. It says nothing of what settling costs.

```sh
java -cp "core/settlement/target/test-classes:rig/testkit/target/classes:$(cat cli/target/classpath)" tidewell.settlement.SeriesFigures out/series 50000 20 32
```

| units in the pool's own log | seconds in a segment | first read | fifth |
| --- | --- | --- | --- |
| 60 | 288 | 0.33 s | 0.13 s |
| 50,000, the most that it can have | 32 | 0.44 s | 0.20 s |

These are single runs in one process, on two cores of a busy AMD EPYC, with the files in the page cache.

## Costs, and what went wrong

- Every row is read once more, by one node. Settling 5,000 units with a command each every 2 s took 2.4 to 2.6 s of CPU for a quarter-hour, warm.
  That is 3% of a core for 60,000 units. On records of simulated real hardware, a pool of 1,000 units took 0.7 s and one of 200 took 0.33 s, for 16 minutes. A thousand of those are 0.35 cores.
  One thread would fall behind near 2,000,000 units, so a pool gets a thread for each twelve logs, on a quarter of the cores at most. Whole numbers sum alike in any order. That was not timed at such a size.
  Pools take turns, so a node that coordinates some 2,000,000 units in pools of under 550,000 still falls behind. Fitting each step once and not for each record gained 15%, and was dropped.
- A statement holds two minutes of commands for each unit, which a node could not afford unasked. So settling takes 8,192 units at a time, and statements now drop each shard's units when it is done.
- A page fits each unit's response anew, so it can place energy a little otherwise than the day's statement.
- Live figures sum the units that answer. One silent unit of 16 held 37 kW of a 44 kW test, and the second was still `good` by the count. So expected power of silent units now makes it `partial` too, and for 7 s more: a slow unit that was still falling failed a sound test. So do a split and a unit that leaves.
- While a pool is down, a statement leaves what its schedule lacked out of the delivery, with narrow bounds. The node world found the truth outside them, so the series' bounds take that in.
- It also found single seconds outside a statement's bounds. They now have the threefold margin of PJM's samples, and a counted fall that the model cannot place widens them.
- An export's series reads no rows, since a later release must make the same bytes of it. So a quarter-hour without a page is not settled there. The node finds its evidence by reading it once.
