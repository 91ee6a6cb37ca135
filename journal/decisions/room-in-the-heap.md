# How many units a node takes

A table that was within every documented limit ended all nodes ([L301](../bugs/L301-a-table-ended-every-node.md)). Two rules were needed, since a refusal does not help a node that restarts with a smaller heap, or was away when the table came.

## The figure

The live heap for a real unit was [measured](leader-only.md) at 5.0 KB where its log is led, and 3.6 KB on a follower. That is 4.1 KB for a node that leads a third of its logs. The manual advises 8 KB.

| option | what it would do |
| --- | --- |
| Both rules at 8 KiB | A node of 512 MB would stop serving at 41,000 units, though 60,000 have 205 to 320 MB live. An upgrade could stop pools that run today. |
| Both at 4 KiB | A table could be confirmed that ends the node which leads its pool. |
| Watch the heap, and drop a log when it fills | The JVM ends at the first failed allocation, and a large enrolment arrives within a second. |
| **Refuse at 6 KiB, and hold back at 4** | The gap lets a node take its part of a dead node's logs without holding any back. |

Both leave 192 MB for the young generation and the node's own parts, or half of a smaller heap. Direct links have their own limit.

The first form counted only units. A tester then ended a node of 700 MB with a table of 5,000 empty pools. One node with 600 pools had 206 KB live for each, and 240 KB once each had a unit and a target. So a log counts as 48 units.
The next tester ended one with retired slots, which took about 3 KB each, and so count as half a unit. That tester also lost a pool by replacing each machine with a smaller one, since a node that held a log back said that it was ready. It no longer does.

## Who knows the heap

Each node states it in its poll. Storing it in the node's row would also cover a node that is away, but changes a stored format, and that node protects itself anyway.

## What is left

- Moves and splits do not ask. A replica that is moved to a node with no room is held back there, and the move waits while the node's status says why.
- A running log is never stopped. If it outgrows a node that was away for the table, that node may end once, and then holds it back.
- The lower figure is an average. A node between 4 and 5 KiB a unit that leads all its logs can still end.
