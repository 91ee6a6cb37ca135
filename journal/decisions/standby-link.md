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

## Fewer reports

1 GB is 386 bytes a second, and commands alone take 240. The rest allows a report every 1.5 s or slower. [Slowing all loaded units](report-pace.md) had cost up to 2.5 points of delivery.
But direct units are usually a twentieth of a pool, so late news of them hardly moves it. A direct home is therefore asked to report every 2 s, unless over a tenth of its pool is direct.

The 111 direct units of a pool of 2,600, on a minute of RegD, counted as above:

| | reports a second | messages to it a second | bytes a second | GB a month |
| --- | --- | --- | --- | --- |
| twice a second while loaded | 2.33 | 1.41 | 765 | 1.98 |
| every 2 s | 0.74 | 1.57 | 464 | 1.20 |

Five families of the lab, with three seeds of 3,000 units each, delivered 97.8% before and 98.1% after, which is noise. The worst overshoot with stalled commands rose from 4.3 to 6.6%.

**The aim is still missed.** What is left is mostly each command's copy on the second link, and its acknowledgement. Sending keep-alives on the first link alone should reach it, but a paused holder would then let
leases run out, which is a hole in the pool's power for the sake of 0.2 GB.
