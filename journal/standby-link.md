# A second link that is nearly quiet

## The problem

A unit with links of its own sent every report to both holders of its bucket, about 3 GB of mobile data a month. The aim was 1 GB. The second link is what
makes a node's failure invisible to the unit, so it could not simply go.

## Where the bytes are

1,500 direct units on PJM's RegD, from the kernel's counters for their sockets over 30 s. Each segment is counted with 52 bytes of TCP and IP, and each
one with data with 22 of TLS, which loopback does not use.

| for each unit | reports a second | messages to it a second | bytes a second | GB a month |
| --- | --- | --- | --- | --- |
| both links | 3.98 | 1.32 | 1,095 | 2.84 |
| the second quiet | 2.10 | 1.29 | 687 | 1.78 |

A report is 87 bytes of MQTT, and 213 with its headers and acknowledgement. So packing it tighter gains little, and only fewer messages help.

## Options

| | for | against |
| --- | --- | --- |
| The unit drops the second link, and dials it when the first closes | Least data | It cannot tell a paused node from a quiet one for 15 s, and a third of the units would dial at once. Not built. |
| The unit goes quiet by itself, and the second holder calls when it needs reports | One message | A holder of 0.3.0 never calls, and never relays at once, so an upgrade in turn would lose reports. Not built. |
| **Each holder allows it, for one connection, and takes that back** | An old node, a new connection and a closed socket all mean "report to all" | A paused first holder makes one report about 0.4 s late. |
| The same, and the second holder sends no commands either | 0.3 GB less | A paused holder, or one with a slow disk, would delay commands. The batteries cannot spare that. Not built. |

The holder knows what the unit cannot: it hears its peers ten times a second. It calls every unit back when one is 250 ms late, or over 100 ms away, and allows
quiet again only after ten steady seconds. A report that went to one holder says so, and is relayed at once. Otherwise it would be offered by its fingerprint and
asked for, two ticks later, like any batch that the peer should have heard itself.

One case is beyond the holders: a unit's first link dying silently while the node is well. The unit sees that itself, when a command comes only by the second.
An idle unit gets no commands, and looks silent until its ping fails.

## Measured

The same fleet for 200 s, with three pauses, a kill and a partition that cuts the clients too, both builds side by side on a busy machine. One run each, of 570 targets.

| | delivered | with a notice | silent misses |
| --- | --- | --- | --- |
| RegD, both links | 100% | 2.8% | 0 |
| RegD, the second quiet | 100% | 3.7% | 0 |
| sharp targets, both links (190 s, 540 targets) | 98.9% | 6.4% | 0 |
| sharp targets, the second quiet | 98.9% | 4.5% | 0 |

We expected the nodes' CPU to fall with half the sockets' reads gone. At this size it did not (1,522 and 1,533 units for each core), since the fixed cost of six pools hides it.

## The aim is missed

1 GB is 386 bytes a second, and commands alone take 240. The rest allows a report every 1.5 s or slower. A unit that keeps such a period, or is asked for that pace, gets there.
One that reports twice a second does not.
