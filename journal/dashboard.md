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
heavily loaded machine. The nodes' side was only run for real up to 6,000 units.

| Pools (units) | First answer | Each later one | CPU for each refresh |
| --- | --- | --- | --- |
| 50 (500,000) | 1.6 MB | 94 KB | 59 ms |
| 200 (2,000,000) | 6.5 MB | 376 KB | 128 ms |

## What the screenshots changed

- Charts first spanned the sold power both ways, and a dip of a tenth was about three pixels deep. They now fit their data.
- A stale page was grey, but still read "No pool needs attention". Such claims are now struck through.
- The first look at a real failover showed a woken coordinator announcing that the operator had fallen silent. Drills do not
  score that kind of notice, so nothing else had shown it.
