# The catalog: versioned rows that any node can pass on

## The problem

Something must say which nodes, pools and units exist and where each pool lives. Three things pull on it. A restarted node can do
nothing until it knows its pools, so the catalog is on the path of every recovery, at just the time when its own group may have no
leader. It must take 2,000,000 units in one all-or-nothing step without starving an election timer. And nothing in it may grow with
the square of the machines.

## Options

These were compared on paper. Only the last was built.

| | why not |
| --- | --- |
| Every node votes in one group | A starting replica asks all members, so one dead machine in a thousand would block every restart. |
| Every node is a Raft learner | Each would hold the whole fleet, and the library takes two learners. |
| Nodes ask the leader for their pools when they start | A restart then waits for an election, or for ever if the majority is down. |
| Five members, and every node keeps a copy of versioned rows | Chosen. |

Each change has the next version, and each row carries the version that last wrote it. Any copy is then a committed prefix of one
history, so a newer copy is good from *any* node and needs no leader. A node with an empty disk asks the members and three bystanders at
once, and has its pools one round trip later. A node with its disk starts them before it hears anyone. Units are not in that copy: a
pool's own log has them, so they are fetched later and only by the pool's replicas.

The fleet is stored as encoded pages of 1,024 slots. A page is the unit of the log, the snapshot and the fetch, so there is one
mechanism in place of three. The price is that one changed unit logs a page of about 30 KB.

There is no index of names. Each request scans the fleet once, off the loop. An index would make a one-unit change instant, but would
hold about 100 bytes a unit on five nodes for ever, for a desk that makes a few changes a minute.

The leader judges a request and logs the finished rows, in parts of 256 KB that count only with the last. So replicas of different
releases cannot disagree about placement, and a dry run is the same code with the rows thrown away.

## Measured

Six nodes and 50 pools on one 32-core machine that was heavily shared (load average 64 to 91), each node limited to four processors.
The table went by `curl` to a node outside the catalog's group. One run each.

| | 500,000 units, 1.5 GB heaps | 2,000,000 units, 4 GB heaps |
| --- | --- | --- |
| dry run, on cold JVMs | 3.7 s | 13.7 s |
| enrolment | 3.9 s | 10.9 s |
| then until every pool had its units | 3 s | 6 s |
| the same table again | 5.0 s | 12.0 s |
| one changed unit | 0.7 s | 0.7 s |
| the catalog on a member's disk | 15 MB | 59 MB |
| peak memory of a node, pools included | 0.5 to 1.1 GB | 1.6 to 3.3 GB |

The peaks are on the leader and on the node that read the table. With less heap, send the fleet in several tables.

## What limits it at 1,000 machines

Real catalogs and Raft logs in virtual time, with 200 pools of three replicas and nothing changing. These are bytes of messages, without
framing or TLS. No real cluster of this size was run.

| nodes | all catalog traffic | into the busiest node | into a node with no pools |
| --- | --- | --- | --- |
| 10 | 71 KB/s | 70 KB/s | 60 B/s |
| 100 | 92 KB/s | 85 KB/s | 60 B/s |
| 1,000 | 229 KB/s | 169 KB/s | 60 B/s |

| cost | grows with | at 1,000 nodes |
| --- | --- | --- |
| polls at the leader | nodes | 2,500 a second, over 1,000 connections each way. This is the first limit. The table above was measured at twice that rate. |
| the same with no leader | nodes | sixteen times as many, five eighths of them on the members |
| a change, on the network | nodes | one row of under 120 bytes to each |
| a pool's heartbeats and summaries | its replicas | the same as with three nodes |
| a node's peers | its own pools | two for each pool of three replicas, and the catalog |

Two things do multiply nodes by nodes. Each node's config lists the founders, and each node rewrites its whole copy at a change: 15 KB
with 200 pools, and about 30 bytes more for each added node. Both are local, and neither is on the path of a target.

The limits that come first are not in the catalog. A pool is never split, so the largest must fit one node, with at most about 27,000
direct units. And with 200 pools only 600 nodes can have work at all.

## Two holes in the first version

Nodes only ever asked, and a node with an empty disk knows only the founders in its config. Once every founder had been replaced, it could
never find the cluster. The leader now sends the directory, unasked, to up to eight silent nodes a second. In such a cluster an empty disk
therefore needs a leader, and about three seconds.

If most members lose their disks, the group starts again from version 0 while other nodes hold version 500. Its changes would be
ignored until it passed 500, and then be mixed into an unrelated history, where a row could tell a replica to delete its data. So a leader
that hears of a version above its own refuses all changes. It does not yet rebuild itself from the nodes' copies and the pools' logs,
though together they hold nearly everything.
