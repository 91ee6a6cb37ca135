# Changing the cluster under load

## The problem

Adding, removing, replacing and restarting nodes must cost no target. A replica is three things at once: a Raft member, the keeper of
sealed segments, and a holder that units have sockets to. Each has its own moment at which it is safe to let go.

## The choice

A command only writes a wish into the catalog, and the catalog's leader takes one small step at a time from what the nodes report. The
other way was a command that drives the steps itself. That is less code, but an interrupted terminal would leave a pool with four
voters. The leader keeps nothing but timers, and a new leader starts them again, so a failover can delay a step and never hasten one.

The order is add, catch up, hand over, change the layout, wait, remove. Removing first would be quicker for a dead node, but leaves two
voters of two while the copy runs. The new replica takes the old one's *place* in the layout, so each shard keeps all its other holders.
A report counts only if its node had seen the pool's current row, and data is deleted only on the word of a majority that is whole.

The 5 s for relinking is a timer and not evidence. It is safe because the other holders still steer the units, and it is above the
simulated units' longest redial gap of 4 s. A maker that is slower loses a copy, and not its commands.

## Measured

Real processes on one shared 32-core machine, 12 pools, a target every 2 s, three founding nodes. One run does all of these in turn,
5 s apart, each with its one command. Times include starting the JVMs.

| step | 6,000 units, plain planner, load average 90 to 196 | 15,000 units, predictive planner, load average 60 to 93 |
| --- | --- | --- |
| add a fourth node | 30 s | 17 s |
| add a fifth | 28 s | 19 s |
| restart all five in turn | 92 s | 82 s |
| the largest pool to five replicas and back | not timed | not timed |
| remove a live founder | 15 s | 16 s |
| kill another founder, wait 8 s, replace it | 27 s | 28 s |
| **delivery rate** | 97.7% | **100%** |
| silent misses | 1 | 0 |
| dispatch latency, p99 | 1,496 ms | 112 ms |

The second run kept all five promises by the project's checker and by a second scorer.

The first is the worse one. All its misses but two fell in the first 20 s, before the first command had moved anything, while cold JVMs
fought for the machine. So did its silent miss, which breaks the third promise. A control run beside it, with no membership change, did
worse (93.8%). The other two came just as the replacement ended, in one pool: all its commands were applied, and the plain planner was
3.5% under a small target.

At 60,000 units, on 8 cores of a busy 32-core AMD EPYC machine, with 180 s of PJM RegD and the steps 3 s apart:

| step | without learned responses for a young replica (582c6fe) | with them, and the ahead-of-time cache (93b5613) |
| --- | --- | --- |
| add a fourth node | 15 s | 15 s |
| drain a founder, and remove it | 12 s, 2 s | 13 s, 2 s |
| kill another founder, wait 6 s, replace it | 16 s | 17 s |
| restart all three in turn | 35 s | 36 s |
| **targets delivered** | 1,017 of 1,020 | **all 1,020** |
| dispatch latency, p99 | 92 ms | 214 ms |

Both kept all five promises, with no silent miss. Each of the three misses came with the first target after a handover. In the two that were
traced the successor's process was 8 and 21 s old, and power sagged just out of the corridor. Why latency was higher in the second run was not traced.

Those steps were typed by hand. `examples/membership-drill` now runs them. At 96f64d9, on 4 cores of a shared 32-core machine, with PJM RegD
staggered by 600 s for each pool, one run each:

| units | add | drain, remove | replace | restart all | targets delivered | dispatch latency, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 14 s | 13 s, 1 s | 17 s | 29 s | all 1,020 | 104 ms |
| 12,000 (at 230a163) | 15 s | 12 s, 2 s | 15 s | 27 s | all 1,020 | 47 ms |

Both kept all five promises, with no silent miss.

Not measured: more than 60,000 units, separate machines, and a pool with days of sealed segments, whose copy will take far longer.

## What the tests found

Replacing a dead node hung at first. The newcomer ran the restart rule, and waited for the very node that it was to replace. A replica
with no vote is now excused from that wait.
