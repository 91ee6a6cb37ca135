# A failover that targets hardly notice

## The problem

A successor may send nothing until every command of its predecessor is dead, which took 1.5 s from the last revision. There is nearly always a revision just before a target, so a
coordinator that was lost then made the target 1.3 to 1.4 s late. With elections down to between 10 ms and 0.4 s, this wait was all that was left.

## The idea

The wait only matters when a target is waiting. So a window need not be short: it need only *close* about 0.4 s after the next target is due. A target's own commands keep all 1.5 s, and only
the revisions of the period's last second get less, down to 0.5 s. The successor's rule does not change, since each entry already carries its window.

Waiting only for unconfirmed commands was dropped on paper: some unit is always silent, and one is enough.

## What to do about commands that need longer

Percent delivered in the lab, with one seed in the first group and two in the others. The planner changed between the groups, so compare within each.

| | commands and reports 0.8 to 1.2 s late | commands stalled | coordinators lost |
| --- | --- | --- | --- |
| whole windows | 97.3 | 99.7 | 98.2 |
| the planner leaves far units out of short revisions | 93.3 | 94.6 | 98.0 |
| | | | |
| whole windows | 96.8 | 98.3 | |
| unconfirmed commands are sent again when the first part ends | 91.7 | 93.9 | |
| the same, as soon as the next target is committed | 92.6 | 93.9 | |
| | | | |
| whole windows | 97.1 | 97.6 | 99.5 |
| **sent again, and whole windows once links are late** | 95.3 | 96.2 | 99.4 |

Our wrong guess was that sending again would make short windows free. It does for far units, and needs nothing of the planner, which is why it was kept. But under a lasting delay the second copy is as
slow as the first, and starts later. Only not shortening helps there, and that cannot help the revisions that are already on their way when a delay begins.

## The price, and why it is paid

Measured again with the later planner, one seed each:

| | real batteries, coordinators lost | ideal ones | commands stalled | late both ways |
| --- | --- | --- | --- | --- |
| whole windows | 76.8 | 99.7 | 98.8 | 97.0 |
| short windows | 78.0 | 100 | 97.3 | 96.1 |

In delivery it is a draw: about a point is won where coordinators fail every 22 s, and lost where links are delayed as often. Latency decides. On real processes (6,000 units, nine coordinators lost around a
target, two runs on a busy shared machine), p99 dispatch latency in faults was 438 and 471 ms, with 99.4% and 99.8% delivered and all promises kept. In each run one or two targets still waited the whole 1.5 s.

Shortening only after a recent failover would avoid most of the price, but then a lone failover, the usual kind, would gain nothing. If links prove to stall far more often than nodes fail,
`Windows.firstPartMillis` is the one place to undo.

## The fence

A second copy's deadline lies within a later entry's window of the same term, and is stamped from a pair older than its *own* entry's echo. So it is a command that the later entry could have carried, from a boot
that is older than both, and `fence.pml` covers it unchanged. The seeded simulation breaks promise 2 when the later entry's cover is overstated.

## The target's way to the successor

A target that had been passed to the lost coordinator was answered `unknown` at the next tick, and waited for the operator's retry. Its node now passes it to the successor within 20 ms. Any refusal of that second
try is reported as `unknown`, because the first may have been proposed.

## Replicas on several sites

Any allowance for a slow commit used to turn short windows off, and replicas 21 ms apart have one. So the layout that a real cluster has never got them. The allowance is now added to the first part, up to 100 ms.
With 40 ms between real nodes and five coordinators lost around a target, one run of 2,000 units delivered every target, with a p99 dispatch latency of 686 ms.
