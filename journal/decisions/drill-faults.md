# How a drill injects faults

A drill's verdict is only as good as its faults. Each choice below was made so that a fault is as hard as the real
one, and does nothing else. None was a close call, so the rejected options were reasoned about, not built.

## Partitions: relays that stall

| option | why not |
| --- | --- |
| Firewall rules or network namespaces | They need root, and two drills would share them. |
| A switch inside the node | It ships in the product, and tests the node's idea of a cut. |
| Relays that close connections | A reset tells both ends at once. A real cut tells nobody, which is the hard case. |
| **Relays that hold bytes back** | Chosen. Stale messages also arrive after the cut, as TCP's retransmissions would deliver them. |

The first version gated bytes by the direction in which they flowed. But the dialled node answers signs of life on the
dialler's connection, and a dialler hangs up after 1.5 s without one. A one-way cut would then have become a two-way cut
after 1.5 s. Connections are now gated whole, by who dialled.

Relays cost a copy and two thread switches for each message, so a scenario without a partition has none.

## No process left behind

A child can watch its input for the parent's end, but not while it is stopped by SIGSTOP, and that is when a drill is
most likely to be interrupted. Linux's parent-death signal is tied to the thread that forked, and exists nowhere else.
So a three-line shell stands beside each child, holds a pipe from the drill, and sends SIGKILL when the pipe closes.
It also sends SIGSTOP and SIGCONT, which saves starting a process at the moment that a fault is due.

## An old disk

Copying a folder while the node writes gives files from different instants, which no crash could leave. Stopping the
node for the whole copy would cause an election that the scenario never asked for. The node is stopped only while its
files are opened and their lengths read. The open files survive a later deletion or replacement, and logs only grow, so
the copy can follow at leisure.

## Slow and full disks

| option | why not |
| --- | --- |
| A cgroup's limit, a small `tmpfs`, or FUSE | They need root, or a program that few machines have. |
| A preloaded library | It needs a C compiler. |
| A delay in the node's own disk class | It ships in the product, and misses the archive's and the catalog's files. |
| **A file size limit of zero, and an agent that delays `FileChannel.force`** | Chosen. Both work on a running process of the same user. |

The limit gives `EFBIG` and not `ENOSPC`, which Java reports alike. Unlike a full disk it lets empty files be made, and it silences the
node's log. The agent slows syncs, and not reads or writes. It was first attached when the event fired, which took 1.8 s on a saturated
machine and made one run unscorable. It is now attached 4 s ahead.

## A second operator

It may contradict only a seq that is known to be taken. In a true race either value could rightly win, and a history has room for one.
The simulation covers that race.

## When the run is over

A simulator is drained when no setpoint is in force and no record is unacknowledged. That is also true in the middle
of an outage of the whole cluster, which may then return and command again, and records made after the export would
count as lost. So the drill first waits until every pool's last target has been ramped down, and only then asks the simulators.

## Small machines

The first guess was 7,500 units for each core. It ignored the cost that does not grow with the fleet. Measured with three
nodes, twelve pools, 44 s of targets and one kill, all pinned to 2 cores of a busy 32-core machine, one run each:

| units | JVM options | delivered | p99 outside faults |
| --- | --- | --- | --- |
| 15,000 | defaults | 9.3% | 1,580 ms |
| 15,000 | serial collector, first compiler only | 0.5% | 3,316 ms |
| 3,000 | defaults | 60.3% | 1,485 ms |
| 3,000 | serial collector, first compiler only | 100% | 350 ms |

At 3,000 units a node used half a core, of which the optimising compiler took 0.16. The pools' threads took 0.22, spread
over Raft, ticks and reports with no single hot spot. So the demo takes 3,000 units on 2 cores and 10,000 more for each
further core, and only on 2 cores is the optimising compiler turned off.
