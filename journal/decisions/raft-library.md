# The Raft library, and what had to be built around it

**Problem.** Each pool needs a replicated log that fails over in about a second, syncs before it acknowledges, and can
be tested at every interleaving. The promises are about rare orders of events, and real processes meet few of them.

## Options

Three Apache-2.0 Java libraries were tried before any code was written, each as three processes on one busy machine.

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
| --- | --- | --- | --- |
| failover after a kill, median and worst | 735, 1,048 ms | 450, 767 ms | 304, 642 ms |
| failover after a pause | 718, 967 ms | 1,597, 3,509 ms | 300, 741 ms |
| a wiped follower catches up | only with new writes | yes | not until the next term |
| takes our clock, executor, transport and store | no | no | yes |
| also | 12 idle groups: a quarter of a core and 127 threads | | no store, no transport, timeouts in whole seconds |

All three vote with a stale disk, so the [restart rule](restart-rule.md) was needed with any of them.

**MicroRaft, because it runs in virtual time.** With the others the simulation would have tested a stand-in for Raft,
and all four bugs that it found in this layer were in the joins between Raft, the disk and membership. The price is a
store and a wire format of our own, and the use of classes from `io.microraft.impl`.

## What reading its source turned up

| in MicroRaft 0.9 | effect here | what we do |
| --- | --- | --- |
| The store is synchronous, on the Raft thread. | That thread also plans and sends commands. A 400 ms sync would stop them, and heartbeats too. | Writes are queued. Replies, and the leader's own count, wait for the sync. |
| Nothing is sent to a follower that owes a reply. | A follower with a slow disk would hear no heartbeat and no commit, and it sends commands. | An empty append of our own, at each commit and as the heartbeat. |
| The leader steps back one entry for each round trip, and never behind an acknowledgement. | A wiped follower never catches up in the term. | A refusal carries the follower's last index, and resets the leader's count. |
| The term in a refused pre-vote is ignored. | Of two survivors, one is refused for its term and the other for its log, for ever. | The term is adopted. |
| A candidate that times out stands again with no pre-vote. | It comes back from a partition with a term that unseats the leader. | It goes back to being a follower. |
| Replaying one's own removal shuts the node down, and a founder cannot be added as a learner. | A node that left could never come back. | We build the roster entries, and they name nobody. |
| A snapshot taken soon after another moves the head of the log's ring backward. | Snapshots by size cannot be mixed with its own by count. | We take them all ourselves. |

The synchronous store was not built for comparison: a slow disk has to cost time only, and it would have cost elections.

## The timeout

This is the reasoning of 0.3.0. It was [later overturned](election-timing.md).

The first trial's 300 ms failover is of no use. A successor must wait out the fence, 1.5 s from the last allocation that
it received, so an election that ends sooner gains nothing, and each needless one costs a whole fence wait. The timeout is
800 ms: as long as fits inside that wait with room for one split vote. Time in which a replica was itself paused does
not count, so a stall of the whole machine causes no election.

In virtual time, over 200 kills each (`ElectionsTest`), from the kill until a successor has applied its first entry:

| replicas | median | p99 | worst |
| --- | --- | --- | --- |
| 3 | 838 ms | 1,064 ms | 1,084 ms |
| 5 | 824 ms | 877 ms | 900 ms |

Thirty rounds of a 600 ms pause of the leader, 3 s of a follower and 3 s of all three caused no election.

## Commit time

Three replicas in one JVM, each with its own thread and real files, messages copied but not sent through sockets. One
run of 450 entries for each size, across a snapshot of 30 MB, timed until **all three** had applied the entry. The
32-core machine had a load average of 100 to 120 from other work, so these are rough and on the high side.

| entry | median | p99 | worst |
| --- | --- | --- | --- |
| 20 KB (cold JVM) | 5.5 ms | 31 ms | 67 ms |
| 20 KB | 3.6 ms | 19 ms | 91 ms |
| 1 MB | 7.3 ms | 21 ms | 174 ms |
| 3 MB | 25 ms | 135 ms | 426 ms |

No run had an election. Ratis took 4.9 ms (p99 10.5) for 20 KB and 12 ms (p99 31) for 1 MB in the first trial, over
sockets and with 12 groups, so the two are not like for like.

## Left as it is

- An entry proposed while another is on its way to a follower waits for that follower's reply: at most one sync more.

A [second reading](what-the-log-assumes.md) found more, among it a commit on half of four voters. [Overload](raft-under-load.md) has a page of its own.
