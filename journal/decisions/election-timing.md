# Quick elections that slow links do not set off

## The problem

Two faults pulled in opposite directions. When the round trip between nodes jumped to 800 ms, pools took no target for 40 s. And a dead
coordinator was noticed only after 0.8 s, which [was of no account](raft-library.md#the-timeout) only while the fence wait was longer.

The 40 s had three causes, each a fixed time that was shorter than the round trip:

1. A leader stepped down after 700 ms without an answer. So did each successor, whose first answer takes a round trip.
2. A candidate gave up after 150 to 250 ms, and only doubled that with each failure.
3. Two followers were parted by up to 100 ms of jitter. With 400 ms each way, both backed each other and split the vote.

## The choice

Every message carries its sender's clock and an echo of the receiver's, so each replica knows the round trip with no message added. One number is
enough: the last sample. For a follower it comes from the leader, and for a candidate from the very answer that made it one. A mean would be wrong
just after a jump, which is when it is needed.

No measure can foresee a jump, in which the leader hears nothing for a whole new round trip. That looks just like being cut off, so it now waits 1.1 s. The
price is that a leader which is heard but hears nothing keeps its followers 0.4 s longer. Refusing targets does not rest on it.

| for the split vote | |
| --- | --- |
| Jitter of several round trips | It adds that much to every failover, and still splits sometimes. |
| **One of the two gives way** | By a rank that differs between groups, so a dead node's pools are shared. It gives way only a third of the time, since the other may be deaf. |

With that, jitter fell to 20 ms, and a closed socket can start an election with none. A wrong signal is harmless: the other follower refuses the pre-vote.

| for a pause | |
| --- | --- |
| 400 ms always | A stall of 200 ms would cost an election, and busy machines have those all the time. |
| A multiple of the longest recent gap | More states to reason about, and it ends at the same two values. Not built. |
| **400 ms, and 800 once anything was late** | A loaded machine behaves as in 0.3.0. Only its first stall can cost an election. |

## Measured

In virtual time (`ElectionsTest`), from the fault until a successor has applied its first entry, with three replicas:

| fault | 0.3.0: median, worst | now |
| --- | --- | --- |
| the process dies | 838, 1,084 ms | 7, 9 ms |
| a pause, after a calm time | the same | 296, 424 ms |
| silence within 8 s of a start | the same | 814, 835 ms |
| the round trip jumps to 990 ms | the leader steps down | no election in 20 seeds |

On real processes (3,000 units, c3c801a, a shared machine), a jump to 800 ms caused no election, and a coordinator killed at that round trip had a successor proposing after 4.0 s.

## Commits on slow links

That run still lost two targets at the jump. MicroRaft keeps one request open to a follower, so an entry that comes meanwhile takes up to two round trips, and a pool
always has one open. From 10 ms on, entries now follow the open request at once, and MicroRaft's next request is cut down to what is new. Sending them twice would have been
simpler, and would double the traffic between sites. On quicker links waiting is better, since it makes batches.

## Wrong guesses

- Giving way alone left a worst case of 238 ms. MicroRaft grants a pre-vote for the very term in which it is a candidate itself, so messages that
  passed each other still made two.
- Leaving a replica's own pause out of its clock is not enough at 400 ms, since the tick before the pause already counts for half of that. A timer that fires late now
  makes the replica wary for a moment.
