# Through when the reports are read

**Problem.** Four places each knew a part of how old a replica's picture was, and the planner heard of it only under late ticks ([P300](../bugs/P300-queued-reports-and-no-hard-bound.md)).

**The rule.** `ReadThrough` is told of every batch as its turn comes, whether it is read or dropped. A batch that the tick before had left shows a queue, and others are then taken to wait as long.
The planner gets that time at each tick, and a new planner before its first plan. A replica that leaves a batch for 500 ms beyond its tick is behind, and so strained. Any strain brings the hard bound.

**Which hard bound.** Delivery in the lab, in %, on pools of real units whose ticks are late:

| | a steep ramp to zero, 200 units | sharp, 800 units | sharp, 100 units |
| --- | --- | --- | --- |
| 0.8.0, with no hard bound | 99.7 | 96.7 | 91.3 |
| The bound for a last revision: no load against the target | 96.5 | 94.0 | 89.5 |
| **1% of the sold power more, either way** | 99.3 | 93.7 | 91.0 |
| 2.5% against the target | 99.9 | 90.7 | 91.0 |
| The same, from the furthest target of the last 8 s | 99.7 | 89.7 | 91.5 |
| The chosen one, with [what small pools needed later](power-if-heard.md) | 98.5 | | 88.0 |

The columns have 20 to 60, 10, and 20 to 30 seeds, so a point is within the noise. The second row failed `StarvedNodesTest`, since a falling pool needs a little load against its tail.

**Wrong guesses.** Counting the age of every relayed batch made a leader take itself for behind whenever a peer woke from a pause and sent old copies. `real-failovers` lost 2.8 points on five seeds, and one overshot by 40%. Only a batch with news counts now.
The hard bound was expected to end the false lack too. It only halved it ([P301](../bugs/P301-a-successor-took-unrelayed-load-for-lost.md)).

**What it cannot see.** A wait in a socket or in a maker's cloud has no date on the node. That is a late link, and [bounded as one](power-if-heard.md). A client that floods its own queue makes its pool's replica behind, which costs that pool the targets above.
