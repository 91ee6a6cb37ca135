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
