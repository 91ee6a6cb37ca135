# Losing power on real machines

## The questions

1. **Does a pool of 500,000 real-hardware units, with TLS, on three sites 20 ms apart, lose no accepted target and at most one delivery when its
   coordinator's site loses power at full activation? Is every accepted target and every receipted record still there after all nodes lose power?**
   One machine cannot say. A killed process keeps the system's cache, so no drill has tested a sync of [the shared log](shared-syncs.md). Its sockets
   also close at once, where a dark site is silent.
2. **Does the pool of 2,000,000 in `three-million` deliver when it has the machines?** On 32 cores and 125 GB, the six nodes' peaks came to 107 GB, beside the simulators.
   Five were killed from outside, as the system does when memory runs out, and 36% of targets were delivered. That measures the machine.

`large-fleet` needs no more machines: its 1,500,000 units delivered 99.2% on the 32 cores.

## The smallest clusters that answer them

Nodes cost about 12,000 ns a unit-second over all replicas, and simulators 8,000. Earlier runs lost a fifth of a busy machine to its tunnelled network.

| question | nodes need | simulators need | machines |
| --- | --- | --- | --- |
| 1 | 6 cores, and about 10 at full activation with the tunnels. Two sites must carry that | 4 cores, and about 7 | 3 nodes of 8 vCPU, 2 simulators of 6, an operator of 2: 38 vCPU |
| 2 | 36 cores, and about 60 | 24 cores, and about 40 | 9 nodes of 8 vCPU, 6 simulators of 8, an operator of 4: 124 vCPU |

The second is sized again from what the first measures.
That gave 12 nodes and 8 simulators of 8 vCPU, and the operator: 164 vCPU.

Each ran once, with TLS, and was scored by `tidewell check --merge`. The hosts were shared AMD EPYC machines, whose speed varies by up to twice.
Nodes warmed up at their first start, and not at a restart.

## 1. Losing power: no accepted target, no record, and no delivery for a site

At 70a54668, with units and operator 20 ms from every site. The recipe had `seed: 9811`, `units: 500000`, `pools: 1`, `hardware: real`, `direct_share: 0.005` and
`duration_s: 260`. It was held at 0.95 from 40 to 140 s, and at -0.8 from 155 to 250 s. A loss of power dropped every write that had not been synced.

| at | fault | targets not delivered |
| --- | --- | --- |
| 70.3 s | The coordinator's site falls silent and loses power, for 30 s | **None.** Another node proposed 1.4 s later, and no dispatch took over 212 ms. |
| 193 s | All nodes lose power, for about 2 s | 9. The first was accepted 12 s after the restart. |
| 210.3 s | All again, for 8 s, just as they had recovered | 14. The first was accepted after 6 s, two more were not, and all were delivered from 22 s on. |
| 38 to 46 s | None | **5**, on the way up to full activation. |

All five promises held, with no silent miss, no overshoot and no record left without a receipt. No node reported damage or needed a vouch. In all, 97 of 125 targets were delivered.

- **The checker doubts the history, so the drill as a whole did not pass.** The second fault was planned for 170.3 s and 8 s, and our timetable was wrong. The doubt is of that event alone.
- The five early misses are probably the rig's. One of the two simulators fell up to 7 s behind, and its host kept back 3 of its 6 cores from 10 to 38 s. Dispatch took 210 to 420 ms then. This was not traced further.
- Why a cold cluster needs up to 22 s to deliver again was not traced either.
- These disks tear no block, and any sync saves all new names. So a missing sync of a folder would not have shown.

## 2. Three million: every target delivered

At 5598f63b, `three-million` on 12 nodes in place of its 6, with no delay between them. A maker was disconnected for 20 s, and the coordinator of the pool of 2,000,000 was killed, both at full activation.

All 600 scored targets were delivered, and all five promises held, with no doubt. Dispatch took 37 ms at the median, and p99 was 184 ms away from faults and 144 in them.
The largest pool's worst was 326 ms. A warm core served 100,700 units. No node's machine averaged over 4.8 of its 8 cores at full activation, so nine would probably have done.

## What a node used

| units held | when | cores: process, machine | resident, GB | writes, MB/s | Mbit/s: in, out |
| --- | --- | --- | --- | --- | --- |
| 500,000 | calm, 10 to 38 s | 1.4, 2.0 | 3.3 | 5 | 230, 150 |
| 500,000 | full activation, 46 to 69 s | 3.1, 3.8 | 4.7 | 23 | 460, 330 |
| 500,000 | the same with a site lost, 72 to 99 s | 2.5, 3.0 | 5.3 | 6 | 370, 240 |
| 500,000 | cold, after all restarted, 235 to 258 s | 3.9, 4.5 | 5.2 | 17 | 340, 270 |
| 750,000 on average | full activation, 40 to 78 s | 3.7, 4.8 | 7.4 | 20 | 530, 350 |

Each is the highest node's mean, or for memory its peak. Writes come in waves, so short spans differ.

## The machines that a fleet needs

With room to lose one of three sites:

| units | nodes | each | basis |
| --- | --- | --- | --- |
| 60,000 | 3 | 2 vCPU, 4 GB, 10 MB/s of writes, 100 Mbit/s | Worked out: an eighth of the load at 500,000, and room for the compiler. |
| 500,000 | 3 | 8 vCPU, 16 GB, 50 MB/s, 1 Gbit/s | **Measured**, through the loss of a site. |
| 1,500,000 | 6 | the same | Worked out: each holds as many units as in the next row. |
| 3,000,000 | 12 | the same | **Measured**, through the loss of one node. That of a site is worked out. |

Only the nodes and their cores were tried as given. The machines had 32 GB, and no cap on disk or network: those columns are about twice what was used, or more.
A lost site adds no replicas to the others, only leaders. The record's disk grows with time, and these runs were too short to measure that.

## The first question, as it was planned

The first run did not follow its scenario, so it is made once more on the same 38 vCPU, with the same recipe and seed, and the timetable mended. Both runs are reported.
