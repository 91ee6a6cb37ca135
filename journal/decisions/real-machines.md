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

Each run had TLS, and was scored by `tidewell check --merge`. The hosts were shared AMD EPYC machines, whose speed varies by up to twice.
Nodes warmed up at their first start, and not at a restart.

## 1. Losing power: nothing is lost, but the aim for deliveries was met in only one run of two

Units and operator were 20 ms from every site. The recipe had `seed: 9811`, `units: 500000`, `pools: 1`, `hardware: real`, `direct_share: 0.005` and
`duration_s: 260`. It was held at 0.95 from 40 to 140 s, and at -0.8 from 155 to 250 s. A loss of power dropped the writes that had not been synced.

In the first run our timetable was wrong: the fault of 170.3 s came at 193 s, and lasted about 2 s. So it was run again, with the same recipe and machines of the same size.

| | first, at 70a54668 | second, at eea63efc |
| --- | --- | --- |
| Accepted targets and receipted records lost | **0** | **0** |
| Promises kept; silent misses | all five; 0 | all five; 0 |
| The checker's doubts | that one event | none |
| Missed when the coordinator's site falls silent and loses power, at 70.3 s for 30 s. The aim is 1 | **0** | **2** |
| Until another node proposes | 1.4 s | 1.4 s |
| Missed when all nodes lose power, at 170.3 and 210.3 s for 8 s | 9, 14 | 18, 20 |
| From their restart until all targets are delivered | over 14 s, 22 s | 27 s, 31 s |
| Missed with no fault | 5, from 38 to 46 s | 0 |
| Delivered, of 125 | 97 | 85 |
| Overshoot | 0 | 4.9% |
| A simulator's worst lag | 7 s | 15 s |

No node reported damage or needed a vouch. These disks tear no block, and any sync saves all new names, so a missing sync of a folder would not have shown.

**In both runs the host starved one of the two simulators.** In the first it kept back 3 of its 6 cores from 10 to 38 s, and 1 to 2 during the five misses.
In the second it kept back 3 from 67 s on, before the site was lost. By 77 s that half of the fleet sent a third of the other half's traffic, and the targets of 78 and 80 s were missed.
The three just after the fault were delivered. So the rig is the likely cause, but that is not proved: the new coordinator was busy too, with up to 6.7 of its 8 cores, and dispatch took up to 680 ms.

Nothing was changed for these misses, and there was no third run. It would need four simulators, so that each can lose half its cores.
The overshoot and the slow return of a cold cluster were not traced.

## 2. Three million: every target delivered

One run at 5598f63b, of `three-million` on 12 nodes in place of its 6, with no delay between them. A maker was disconnected for 20 s, and the coordinator of the pool of 2,000,000 was killed, both at full activation.

All 600 scored targets were delivered, and all five promises held, with no doubt. Dispatch took 37 ms at the median, and p99 was 184 ms away from faults and 144 in them.
The largest pool's worst was 326 ms. A warm core served 100,700 units. No node's machine averaged over 4.8 of its 8 cores at full activation, so nine would probably have done.

## What a node used

| units held | when | cores: process, machine | resident, GB | writes, MB/s | Mbit/s: in, out |
| --- | --- | --- | --- | --- | --- |
| 500,000 | calm, 10 to 38 s | 1.5, 2.0 | 3.3 | 5 | 250, 150 |
| 500,000 | full activation, 46 to 69 s | 3.1, 3.8 | 4.7 | 23 | 460, 330 |
| 500,000 | the same with a site lost, 72 to 99 s | 5.1, 5.6 | 5.3 | 9 | 400, 250 |
| 500,000 | cold, after all restarted, 235 to 258 s | 3.9, 4.5 | 5.2 | 17 | 450, 320 |
| 750,000 on average | full activation, 40 to 78 s | 3.7, 4.8 | 7.4 | 20 | 530, 350 |

Each is the highest node's mean in any run, or for memory its peak. With a site lost, the first run's cores were only 2.5 and 3.0. Writes come in waves, so short spans differ.

## The machines that a fleet needs

With room to lose one of three sites:

| units | nodes | each | basis |
| --- | --- | --- | --- |
| 60,000 | 3 | 2 vCPU, 4 GB, 10 MB/s of writes, 100 Mbit/s | Worked out: an eighth of the load at 500,000, and room for the compiler. |
| 500,000 | 3 | 8 vCPU, 16 GB, 50 MB/s, 1 Gbit/s | **Measured**, through the loss of a site, which cost 0 and 2 deliveries. |
| 1,500,000 | 9 | the same | Worked out: each holds as many units as in the row above. |

Only the nodes and their cores were tried as given. The machines had 32 GB, and no cap on disk or network: those columns are about twice what was used, or more.
A lost site adds no replicas to the others, only leaders. Twelve such nodes carried 3,000,000 units through the loss of one node, but the 5.6 cores above
would be 8.4 at their load, which leaves no room for a site. The record's disk grows with time, and these runs were too short to measure that.
