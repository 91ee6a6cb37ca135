# Three connections to each peer

## The problem

One pair of nodes carries Raft heartbeats of a few dozen bytes, relayed reports of tens of kilobytes ten times a
second, and now and then a snapshot of up to 32 MB. An election timeout is under a second. On one TCP connection at
100 Mbit/s a 32 MB snapshot holds everything behind it for 2.6 s, so one pool catching up would depose the coordinators
of all the others. That figure is arithmetic: the single connection was never built.

## Options

| Option | For | Against |
| --- | --- | --- |
| One connection, large messages cut into chunks and interleaved | Fewest sockets | Priority ends at the kernel's send buffer, and a lost packet of bulk still stalls a vote |
| A connection for each pool | Pools share nothing | Sockets grow with pools times replicas, and a pool's snapshot still blocks its own heartbeats |
| **A connection for each kind: urgent, reports, bulk** | Each has its own bound and its own TCP window | Messages of one group can overtake each other |

`Wire` already allows reordering, so the third costs nothing in the state machines. The lane is chosen by part and
size, and no sender has to label a message. A lane is dialled on first use and closed after a minute of none, so a
node's sockets grow with the nodes that it shares pools with, and not with the cluster.

## Details that matter

- **Simplex.** A message travels only on a connection that its sender dialled. There is no race over whose connection
  to keep, and a drill can cut one direction.
- **A sign of life.** TCP takes minutes to give up on a black hole, and its retransmission backs off, so a link would
  stay dead for seconds after a partition healed. The dialled end returns a byte for any bytes that it reads, at most
  every 200 ms. Six ticks of 250 ms without one reset the connection. Ticks are counted and not time, or a node waking
  from a pause would blame all its peers.
- **Nothing is sent before the first sign of life.** The kernel of a paused process still accepts connections, and
  would otherwise collect a stale batch for every redial.
- **Targets are forwarded on this transport, not over HTTP.** Over HTTP a node cut off from its peers in a drill would
  still have reached them, and a node's certificate would have needed the operator's rights.
