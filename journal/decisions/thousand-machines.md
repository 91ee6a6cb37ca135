# What limits the design at 1,000 machines

No cluster of this size was run. The largest had [40 nodes](two-million.md). This works from costs measured at smaller sizes, and from
the real catalog code given 1,000 nodes. It assumes 1,000 pools of three replicas, so that every node has work.

## For each node

| cost | grows with | at 1,000 nodes | from |
| --- | --- | --- | --- |
| peers | its own pools | at most 10, with [up to three connections](peer-transport.md) each way | real placement; 21 with 40 nodes and 200 pools |
| Raft heartbeats | its own pools | at most 10 a second for each pool that it coordinates | one to each follower after 200 ms with no append |
| relayed reports | its own units | the same for each unit as with three nodes | only a pool's replicas hear them |
| clouds' links | makers, and their gateways | two from each gateway with units in its pools | a cloud links only to holders |
| direct units' links | its own units | at most 18,000, and with TLS 36 s to let them all back in | 500 handshakes a second |
| CPU | its own units | 0.5 cores for 100,000 units held | 68,000 units for each core over three replicas, at 2,000,000 |
| the catalog | nothing | a poll every 400 ms, and 30 bytes a second back | [the catalog](catalog.md#what-limits-it-at-1000-machines) |

## In one place

Only the catalog's leader does work for the whole cluster, and no target waits for it. CPU time of one thread, with all nodes calm and
pools that differ a hundredfold; the median of 21 warm calls on a busy 32-core machine. The figures of 0.2.0 are in brackets.

| nodes and pools | placing all pools at once | telling every node of one change | one look for replicas and coordinators to move |
| --- | --- | --- | --- |
| 250 | 0.9 ms (7.5) | 0.1 ms (0.6) | 1.6 ms (0.7) |
| 500 | 2.7 ms (28) | 0.3 ms (2.0) | 2.8 ms (0.9) |
| 1,000 | 2.9 ms (115) | 0.1 ms (8.4) | 2.7 ms (2.2) |

The first round at 1,000, on a colder JVM, gave 8.2, 0.9 and 3.9 ms (95, 8.6 and 3.8). A look is made every 400 ms, and starts at most one move.

It also answers 2,500 polls a second over 1,000 connections each way, which is the first limit that comes from the number of machines.
A slower poll would lift it. The catalog refuses more than 1,000 nodes.

## What multiplies machines by machines

Three such costs were in the catalog, and are gone:

| in 0.2.0 | now |
| --- | --- |
| With no leader, a node asked three new bystanders five times a second, and a connection lasts a minute. In that minute each of 1,000 nodes heard from 832 others on average. | A draw is kept for 10 s, or 1 s if none answers. Each hears from 35, and at most 49. |
| Each node's question after a change cost the leader a pass over all rows. | The rows are sorted by version, once. |
| Placing a pool sorted all nodes. | The nodes are kept in order of load. |

The first was counted in virtual time, with all five members down. It was the one that mattered, and was overlooked because only messages
had been counted, and not whom they went to: 800,000 TLS handshakes would have fallen on nodes that were dispatching.

Nothing on the path of a target, and nothing that runs unasked, sends between all pairs of nodes. These products remain:

| product | size at 1,000 | why it stays |
| --- | --- | --- |
| Each node rewrites its whole copy of the directory at a change. | 76 KB on each, and 30 bytes more for each node that is no founder | It is local, and changes are rare. |
| An overview or a dashboard asks every node. | 999 questions from the node that is asked | It is a square only if every node is asked. Point them at one or two nodes, and scrape `/metrics`, which is local. |
| In a drill, each simulator's export asks every node for its status. | 2 requests a second from each, after the last target | It is the rig's cost, and outside the scored time. |

## The limits that come first

1. **The largest pool.** A pool is never split, so it must [fit one node](../../docs/reference/limits.md#the-size-of-a-pool), and more machines do nothing for it.
2. **The number of pools.** 200 pools give work to 600 nodes at most. 2,000,000 units need about 30 cores, so 1,000 machines would be for a fleet
   far beyond the 5,000,000 units that one table may hold.
3. **People's time.** A rolling restart takes [about 12 s a node](membership.md), so over three hours. Nodes that share no pool could restart
   together, which is not built. Coordinators are spread only while every pool is calm, one every 10 s, and so large a cluster may seldom be.
4. **The operator** listens to every node that replicates one of its pools.
