# The dashboard asks one node

## The problem

Any node must show the whole cluster, also while nodes are dead, and at 500,000 units. A node knows only the pools that it
replicates.

| Option | Why, or why not |
| --- | --- |
| The browser asks every node | Needs cross-origin access to every node, which is refused so that other sites' pages cannot reach them. |
| Pool figures go through the catalog | A write a second for each pool, and the page goes dark whenever the catalog is down, while dispatch goes on. |
| The serving node asks its peers on each poll | Chosen. It costs nothing while nobody looks, and a peer that does not answer is itself the news. |

Only the last was built. Each node keeps five minutes of its own replicas, because a page is usually opened after the trouble
has begun. Everything is sent as an age rather than a time, so no clocks need to agree. Where replicas disagree, the page
believes a fresh one, then a ready one, then the highest token: a deposed coordinator still names itself.

Records are not relayed. Asked for a pool that it does not hold, the page links to a node that does. That costs a click, and
keeps scans of the archive off the links that carry the log.

## Measured

The overview holds nothing for each unit. Chromium's main thread, fed by a stand-in server with overviews of each size, on a
heavily loaded machine.

| Pools (units) | First answer | Each later one | CPU for each refresh |
| --- | --- | --- | --- |
| 50 (500,000) | 1.6 MB | 94 KB | 59 ms |
| 200 (2,000,000) | 6.5 MB | 376 KB | 128 ms |

Against five real nodes with 500,000 units in 50 pools, on 8 cores shared with Chromium (two runs, at cdad615 and e5f911d). Only 41,000
units were simulated, all in the largest pool, and every pool got a target every 2 s for the last half minute.

| View | ms |
| --- | --- |
| The overview, from an empty browser | 1,180, 1,398 |
| Each later answer, of 117 KB | 33 to 124, and about 920 while a node is dead, since it is waited for |
| A pool | 96, 145 |
| An epoch with 23,000 commands | 262, 382 |
| One unit in that epoch (second run) | 159 |
| A unit with its commands of the last minutes (second run) | 709 |
| A unit with no commands, or an unknown name | 203 to 340 |

Enrolling those 500,000 from a CSV took 5.0 s, and its dry run 4.8 s.

## What the screenshots changed

- Charts first spanned the sold power both ways, and a dip of a tenth was about three pixels deep. They now fit their data.
- With 50 pools, the names of those that each node coordinates pushed a dead node off the screen. They are now counted,
  and nodes in trouble come first.
- A stale page was grey, but still read "No pool needs attention". Such claims are now struck through.
- The first look at a real failover showed a woken coordinator announcing that the operator had fallen silent. Drills do not
  score that kind of notice, so nothing else had shown it.

## With one alarm for each episode

`tidewell local --units 2000`, with `sold_kw` cut to 40%, read in Chromium about twice a second. Two runs, on a busy machine.

| steps | 0.5.0 | now |
| --- | --- | --- |
| All 12 pools get 30% of their sold power | 6 to 9 were amber throughout | 0 to 2 at a time. They were the three smallest, and once the largest for 6 s. The smallest was amber most of the time, often for its test loads |
| One gets nine times its sold power | Its badge turned to "Unconfirmed", with more than the target | "Short" throughout, and never by more than the target. The size doubles for about 3 s while power is still rising |
| A node is killed | All 12 amber | None |

"Reserve in use" was the one amber badge with no reason beside it. It now has its size.
An epoch's page still lacks its `met`: the record has only warnings.
