# Relaying each batch once

## The problem

A shard has two holders, and each relayed every batch of reports to the third replica. The coordinator also got both holders' copies of the
shards that it holds itself, in case one of its own links was down. Copies were recognised before parsing, so they cost only the wire, TLS and
a hash. In a pool of 250,000 that was about 30 MB a second out of each node, measured on separate machines. We had reckoned 90.

## Options

| | for | against |
| --- | --- | --- |
| Only a shard's first holder relays | Least traffic, and no new message. | A unit whose link to that holder is down looks silent, although it reports to the other. Not built. |
| Relay sums and not reports | Far less traffic. | A successor would start blind, and a follower could not judge a target. Not built. |
| **The second holder names its copy, and sends it if asked** | A broken link loses nothing. | Such a batch comes up to two ticks late. |

A replica says in each summary which shards it gets some other way. If a first holder has been silent for 180 ms, its shards drop out of
that list and the second relays them at once again, so the death of a holder costs two ticks of delay and no report.

The first version kept a batch for 400 ms from when it was read. A review showed that a holder which lagged by 300 ms then passed on nothing that
only it had heard, and the seeded simulation could not see it, since its holders never lag. A batch is now kept for a second from when it is set aside, and
a peer that has not echoed our clock within 400 ms is sent everything.

## Measured

At 60,000 units the peer threads fell from 0.145 to 0.094 cores, together with a change that halved Raft's messages. They were not measured apart.

## A late revision

The same summaries fixed a breach of promise 5. On a starved machine, a holder had begun to send a rightly committed revision over a second
after its node was cut off. The fence allowed it, since no successor could have acted yet, but the promise reads on the minority side, and there it looked like dispatch.

The simple rule, to send only within 850 ms of the entry's echo, would drop every command of a pool whose disks take a second to commit.
So summaries echo clocks both ways, and any majority's echo counts as proof. The deadline is checked again on the socket's own thread,
which is the last place where we can starve. Bytes that the kernel already has are beyond it, and the fence covers those.
