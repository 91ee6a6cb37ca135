# Healing without a person

The stress test of 0.7.0 left a replica on a full or hung disk for 300 s beside a spare node. A second node then died, and the pool stopped. It also took one `vouch` for each node after a power cut.

## Who decides that a disk is dead

| option | why not |
| --- | --- |
| The catalog's leader times each replica that is not ready. | A long copy of an archive is not ready either. A new leader would start the time again, unless it were logged. |
| Each replica is judged by its own writes. | A quiet log writes nothing, so it would stay on the dead disk until it was needed. |
| The leader drains the node. | That ignores the sites' shares, and without a spare it leaves a state that only a person ends. |
| A probe writes a file every few seconds. | It is one more thread and file, and the logs' own writes show the same. |
| **The node says so, by the oldest write of any of its logs.** | Taken. It needs no state in the catalog, and a dead node's moves serve unchanged. |

The wait is a dead node's three minutes, so a disk that is freed in time costs no copy. Once the busy log has moved, no write may be waiting any more. So the node keeps its word while any write has waited 2 s within half a minute: each move makes the next quiet log write.

A wrong guess: the first test filled a disk under one busy pool, and nothing moved. Small appends go into a shared file that is written 256 KiB ahead, so that replica was still sound. The three minutes count from the first write that fails.

**Gain.** In virtual time, four nodes with eight pools have moved all six replicas and the catalog's seat within 280 s, and outlive a second node's death (`HealingTest`). It was not run on real disks.

## One vouch

`tidewell vouch --all` gives the plain word to each node that answers. `--gone` and `--damaged` may lose data, and still take one node's number.
With TLS and all nodes restarted, no node trusts an admin yet, so the first word is still given on a node's own machine.

Its test showed that the node world had never redirected `Thread.startVirtualThread`, since it took the task for the receiver. No seed had asked for an overview.

## An emptied node

A drill of 0.7.0 on starved cores had an emptied node lack its vote in 180 logs after 30 s. No wait in the protocol explains that: in virtual time it votes in all of 60 logs within 10 s (`HealingTest`).
In one drill of 100 pools on three nodes and four cores, an emptied node's process started, and another was paused 12 s later. Every pool accepted every target. So nothing was changed, and starved nodes were not tried.
