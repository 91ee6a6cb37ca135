# Figures of earlier code

The manual's figures as they stood at a46c8286. [Today's](../../docs/figures.md) replace them.

Every battery here is simulated, and every score is on its true power. [Scores](../../rig/checker/README.md) defines them. The **ideal** fleet has perfect meters
and reports twice a second. The **real** one has [eight makers' limits](../../rig/scenario/README.md#the-real-fleet). Figures in bold miss an aim.

## 0.5.0 against 0.4.0

0.4.0 (8d23074) and 0.5.0 (35d1cd50, before its last few fixes) ran in turn, three times each, with seeds 9701 to 9703. A run is four drills side by side on a virtual machine of 32 vCPU (AMD EPYC).
Each drill has 8 vCPU for 60,000 units in 12 pools, 3 nodes and the simulators. It is `tidewell generate` with the case, `--hardware` and `--seed`, and then `tidewell drill`.
All but `peak-failover` follow PJM RegD of 16 July 2020, with `--signal-stagger-s 3600`, and `--signal-from-s` at 9000, 18000 and 27000.

**The host was busy.** By seed, the vCPUs waited for it 946, 134 and 36 s in all in 0.4.0, and 31, 494 and 281 s in 0.5.0. Simulators fell up to 3 s behind the clock.
So the table measures the machine too, most of all in latency and CPU.

A cell has the median and range. None of the 24 drills broke a promise, had a silent miss or raised a doubt.

| | release | `three-failures`, ideal | `three-failures`, real | `calm`, real | `peak-failover`, real |
| --- | --- | --- | --- | --- | --- |
| delivered, % (aim: 96, and 99.5 if calm) | 0.4.0 | 98.2 | 96.5 (96.2 to 96.7) | 100 | 98.8 (97.7 to 98.8) |
| | 0.5.0 | 97.6 (97.3 to 98.2) | 96.2 (94.5 to 96.2) | **99.2** (98.9 to 99.8) | 98.5 (95.7 to 99.5) |
| notice share, % | 0.4.0 | 7 (6 to 8) | 44 (39 to 44) | 3 (3 to 7) | 53 (52 to 59) |
| | 0.5.0 | 9 (7 to 12) | 93 (93 to 94) | 71 (68 to 75) | 99 (96 to 99) |
| needless notices, % (aim: 2) | 0.4.0 | 0 (0 to 0.3) | **23** (18 to 24) | 1.1 (0.5 to 2.1) | **36** (30 to 37) |
| | 0.5.0 | **2.0** (0.5 to 2.6) | **36** (35 to 47) | **3.2** (1.5 to 8.6) | **51** (46 to 52) |
| `short` notices | 0.4.0 | 8 (6 to 9) | 1 (0 to 4) | 0 | 8 (7 to 11) |
| | 0.5.0 | 0 | 0 | 0 | 0 (0 to 2) |
| overshoot, % (aim: 3) | 0.4.0 | 0 | 0 | 0 | 1.7 (1.4 to 10.0) |
| | 0.5.0 | 0 | 0 | 0 (0 to 11.9) | **3.2** (0 to 4.0) |
| stray power, % | 0.4.0 | 0.2 (0.1 to 0.2) | 0.5 (0.2 to 0.6) | 0.5 (0.3 to 0.8) | 0.5 (0.4 to 2.2) |
| | 0.5.0 | 0.2 (0.1 to 0.3) | 0.4 (0.2 to 0.5) | 0.3 (0.3 to 0.7) | 0.5 (0.4 to 0.5) |
| p99 dispatch away from faults, ms (aim: 40) | 0.4.0 | **108** (45 to 119) | **75** (63 to 207) | **134** (55 to 200) | **816** (214 to 940) |
| | 0.5.0 | **430** (74 to 435) | **178** (75 to 279) | **179** (62 to 189) | **696** (411 to 889) |
| p99 dispatch in faults, ms (aim: 600) | 0.4.0 | 63 (45 to 304) | 108 (61 to 213) | | 457 (457 to 512) |
| | 0.5.0 | 115 (112 to 275) | 104 (101 to 301) | | **1,309** (1,171 to 1,311) |
| thousand units for each busy core (aim: 100) | 0.4.0 | **27.8** (22.0 to 28.2) | **24.9** (20.4 to 25.6) | **30.4** (25.6 to 31.2) | **24.0** (21.4 to 24.5) |
| | 0.5.0 | **19.3** (18.9 to 21.2) | **17.7** (17.1 to 19.7) | **21.6** (21.3 to 25.5) | **18.6** (18.5 to 20.0) |

Most targets of the real fleet now get a notice, a failover takes nearly three times as long to dispatch, and a core serves 22 to 31% fewer units. Median delivery is 0.3 to 0.8 points lower.
The run of 0.5.0 that waited least delivered 98.2, 96.2, 99.8 and 99.5%, in the table's order, with no overshoot, and served 16 to 25% fewer units for each core than 0.4.0's that waited least.
The other two missed the aim of `calm`, and one of them (seed 9703) overshot there by 11.9%. Neither that nor the p99 of `peak-failover` away from faults, in either release, was traced.
An earlier measurement by the same method, at 3cc3349f, had 100% in `calm`, a sixth fewer units for each core, and 83 and 122 ms for that p99. These runs cannot tell the later fixes' cost from the host's.

Notice share includes those marked `awaiting_meters`, and needless notices do not. A whole run, with the simulators, took 2,611 CPU seconds (2,584 to 2,961) in 0.4.0, and 3,335 (3,090 to 3,377) in 0.5.0.

The journal has each fix's own cost: [slower cover of trips and lost shards](../bugs/P1-substitute-wave.md), [stray power](../bugs/P3-stray-power.md), [overshoot](../bugs/P4-overshoot-without-fault.md),
[less that is safe to sell](../bugs/P6-power-in-time.md), [later `met`](../bugs/N7-frozen-coarse-meter.md), and [larger reports and rows](../bugs/M7-counters.md).

## Delivery

**As of 0.4.0 or earlier, and not measured again.** The same fleet, on a virtual machine of 8 vCPU. Each row is `tidewell generate` and `tidewell drill` at 522cd1a4, with
seeds 9401 to 9405, as mean and worst. A star marks four seeds. No run broke a promise or had a silent miss.

| case | ideal | real | aim |
| --- | --- | --- | --- |
| `calm`, PJM RegD | 100, 100% | | 99.5% |
| `maker-outage`, RegD | | 100, 100%* | |
| `calm --shape sharp` | | 97.6, 96.4% | 95% |
| [`trips`](../../examples/recipes), which 0.5.0 [covers later](../bugs/P1-substitute-wave.md) | 89.4, 89.3% | 88.1, 87.6% | 88% |
| `quick-makers` | 97.6, 96.9% | 96.4, 95.9% | 97.6% |
| `tight-outage`, possible targets | **94.8, 93.8%** | 94.0, 92.6% | 98% |
| `down-and-restart` | 97.5, 96.4% | 96.9, 96.1% | 93% |
| `peak-failover` | 99.9, 99.8% | | |

`three-failures` costs each pool a target that nothing could save.

| on every unit, RegD, no fault | delivered |
| --- | --- |
| a meter refreshed each second and half a second late, or every 2 s; reports every 2 s; a 1 s cycle; a minimum of 500 W; steps of 200 W; a command gap of 5 s | 100, 100% each |
| a rest of 2 s at a reversal | 99.9, 99.8%* |
| ringing by 30% | **99.2, 97.9%** |
| all asleep at the start, and 20 s to wake | **82.6, 81.9%**, of about 89% that is possible |
| a cloud that polls every 5 s, with a 4 s period and a 30 s deadline | 99.1, 98.4%, with an energy error of **3.5%** (aim: 3%) |

| in [the lab](../../rig/lab/README.md) | measured | aim |
| --- | --- | --- |
| [Families against 0.3.0](lab-families.md) | `stalls-down`, `long-stall` and `pool-silent` are **2.4 to 3.6 points** lower, and three more by one target | 0.3 |
| The same against the plain split | `stalls-down` and `derate-to-the-limit` are **5 points** lower | never lower |
| [Wear](work-for-each-unit.md) over 8 hours of RegD, ideal fleet: travel over the plain split's, and the worst 1%'s turns an hour | 1.26 and 21, before the reserve took precedence over even charge. The real fleet turns **36** times. | 1.3 and 30 |
| [Misses when quick makers are lost](reserve.md), with the reserve off and on | 65 and 30, for a quarter more travel on the real fleet | half |
| [24 hours with proposals traded](energy-schedule.md), on RegA, RegD and the German signal | 99.91% or more on both fleets. RegA gives 49% without them. | 99.5% |

## Alarms

In [the lab](../../rig/lab/README.md), in virtual time, on real hardware, at 38decec7: `./tidewell lab real-FAMILY --units N --pools 1 --seed 201 --seeds 5`, and again with `--late-counters`.
Nothing was tuned on those seeds. One alarm is 0.2 to 2 points of a cell.

| [false alarms](../../rig/checker/README.md), % | units | prompt counters | late counters | aim |
| --- | --- | --- | --- | --- |
| `calm` | 40, 120 | 0, 0 | 0.8, 1.9 | 4 |
| `sharp` | 40, 120 | 0, 3.6 | **4.8**, **8.9** | 4 |
| `calm` | 800 | 0 | 1.8 | 2 |
| `shards` | 800 | 0 | 0.8 | 2 |
| `three-failures` | 800 | 0 | **7.8** | 2 |
| `three-failures`, `--shards 5`, two seeds | 50,000 | **4.3** | **4.3** | 2 |
| `sharp` | 800 | **2.2** | **7.3** | 2 |
| `outages` | 800 | **3.0** | **9.1** | 2 |
| `blinks` | 800 | **3.4** | **9.4** | 2 |
| `trips` | 800 | 0 | **8.8** | 5 |
| `failovers` | 800 | **10.1** | **14.3** | 5 |

With prompt counters, most in `outages` and `blinks` come from silences that look like trips, and most in `failovers` from a node that is cut off.
No run had a silent miss or a false `met`. With prompt counters none had an unalarmed miss, though [other seeds do](../../docs/known-issues.md). With late ones, `sharp` with 40 units had three.

| | measured | aim |
| --- | --- | --- |
| Episodes in an hour of calm PJM RegD, in 12 pools of 5,000 units (one run in the lab, seed 201, `signal_from_s: 9000`, `signal_stagger_s: 3600`, a few commits earlier) | 6, with false alarms at 0.0% | 6 |
| From a trip of all units to one critical alarm, with 40 or 800 units (`DarkFleetTest`, five seeds, which shaped its rule) | within 4 s | 4 s |

## Faults on nodes

The independent audit has [a verdict for each promise](../../audit/promises.md). The rows below are **as of 0.4.0 or earlier**.

| check | result |
| --- | --- |
| [Campaigns](../../rig/drill/README.md#campaigns) with 3 and 5 replicas, one run each: 60 faults | No promise broken. 163 of 166 lost coordinators cost no target. |
| 5,000 units in 5 shards, through six node faults; through a split and two drains. One run each. | 100% delivered in both, with a p99 dispatch of 0.46 and 1.7 s |
| A node dead for good, with a spare; 6,000 units, one run | Fully replicated within about 4 minutes. |
| [Seeded simulation](../../rig/verification/README.md) at 522cd1a4 | No failure in 100,000 seeds of a pool, 4,000 with shards and 25,000 of the log |

## Overload

All three nodes are held to a share of the processor time that they were using, for 60 s. Each row is one run at 0c297662, on six cores of an AMD EPYC, with the recipe cut to 112 s. No miss was silent.

| `tidewell drill rig/drill/recipes/NAME.yaml --out DIR` | share | accepted, % (aim at half: 99) | delivered, % (90) | overshoot, % (3) | stray power, % (3) |
| --- | --- | --- | --- | --- | --- |
| `overload` | 0.5 | 100 | **89** | **5.2** | 0.2 |
| the same with 45,000 units | 0.5 | **92** | **69** | **28** | 0.3 |
| `overload-small-pools` | 0.5 | **5** | **3** | **37** | **17** |
| `overload` | 0.2 | 5 | 3 | 2.2 | 0.7 |
| `overload-small-pools` | 0.2 | 2 | 2 | **57** | **7** |

## An upgrade

From 0.5.0 with a restart of all three nodes, under load and with TLS. The gap runs from the signal to stop until a unit follows a new target, and the aim is 10 s.
`python3 -m audit upgrade --earlier PATH --load-units 300` prints it. Seeds 9202 to 9204 ran at 0b2bf452, after `tidewell prepare`, on four cores of an overloaded AMD EPYC.

| pool of 120 units | gap in each run |
| --- | --- |
| Ordinary links | 7.1, 5.7 and 6.2 s |
| Every command 1.8 s late, so that a new coordinator's first ones expire | **13.1, 12.4** and 10.0 s |

## Speed and cost

This recipe ran three times with `tidewell drill --profile`, on a machine of 32 vCPU (AMD EPYC). The nodes' warm-up is not counted.
0.5.0 ran on another such machine, with seed 8841 and no profile.

```yaml
{seed: 8853, units: 400000, largest_pool: 200000, pools: 12, nodes: 3, hardware: real, direct_share: 0.005, duration_s: 80,
 activations: [{from_s: 40, to_s: 80, level: 0.9}], events: [{at_s: 52.3, do: silence, units: {maker: m1}, for_s: 15}]}
```

| | 0.5.0 | 51f45b13 |
| --- | --- | --- |
| delivered, % | 99.3, 99.3, 100 | 100, 100, 100 |
| p99 dispatch away from faults, ms | 320, 235, 114 | 67, 72, 58 |
| thousand units for each busy core (aim: 250) | 38.4, 37.3, 41.5 | **86.6, 85.4, 92.8** |

In the last run a warm unit-second took 12,200 ns. Survey and split had 2,300 of them, the estimator 2,200, and compiling and dispatch 1,300 each.

`./tidewell bench` takes 60,000 ideal units through three failures. The two versions ran in turn on such a machine, three times each. These are medians, and ranges.

| | the first version, 33c0da5 | a8b0de8e |
| --- | --- | --- |
| delivered | 97.1% | 98.2% |
| p99 dispatch away from faults, ms (aim: 30) | 36 (34 to 41) | **36 (32 to 38)** |
| p99 dispatch in faults, ms | 137 (124 to 143) | 45 (42 to 126) |
| thousand units for each busy core (aim: 80) | 19.4 (15.0 to 21.9) | **37.1 (30.8 to 38.3)** |
| peak memory of a node, GB | 0.95 | **1.33** |

**The rest is as of 0.4.0 or earlier, and not measured again.** [Larger fleets](three-million.md) follow RegD into full activation, in one run each. Faults are a maker's outage and lost, paused and cut-off nodes.
Separate machines had TLS, and 0.5 to 2% direct units.

| units (largest pool) | machines | delivered: all, largest pool | p99 dispatch: calm, in faults | units for each core |
| --- | --- | --- | --- | --- |
| 450,000 (300,000) | 3 of 8 vCPU, on three sites | 100, 100% | 120, 483 ms | 63,700 |
| the same, real and calm | the same | **97.2**, 100% | 1.1 s | 54,200 |
| 500,000 (375,000) | 12 nodes on one of 32 vCPU | 99.2, 98.2% | 217, 480 ms | 44,700 |
| 800,000 (600,000), six runs | the same | **76 to 89, 31 to 65%** | seconds | **45,000 to 49,000** |
| one calm pool of 1,000,000 | 3 of 8 vCPU | **75%** | 3.0 s | 66,000 |
| 1,350,000 (900,000) | 27 of 2 vCPU, on three sites | **96.8, 81%**, with **29%** stray power | 1.2, 2.1 s | 63,100 |

- The last three filled their machines at full activation. No pool of 2,000,000 has run.
- **Size each of three nodes** at 2 cores and 2 GB for 60,000 units, and at 8 cores and 4 GB for 450,000. The real fleet's misses above were of one log with 70,000 units, which 0.5.0 [splits](../bugs/P8-size-of-one-log.md).
- 1,000 idle pools take 0.88 cores on three nodes ([method](cheap-groups.md)).
- A unit on its own link uses **1.2 GB** a month, against an aim of 1, and 2 GB if over a tenth of its pool is direct ([method](standby-link.md)). The [counters](../bugs/M7-counters.md) of 0.5.0 add about 0.16 GB.

## Direct links with TLS

`rig/link-storm` cut 15,000 links of one node at once, nine times, on a machine of 32 vCPU (AMD EPYC, 9ac9f4ff). They were back in **3.5 to 3.8 s** (aim: 10), and three other pools delivered 100% meanwhile.
Where [another authority](../../docs/operating/security.md#the-operators-own-authority) can make units or makers, or off Linux, the JDK shakes hands, at up to eight times the CPU.

A link that reports every 2 s and gets no commands costs its node about 11 µs of CPU a second, 10 KB of heap with its unit, and 7 KB outside the heap. That was one run of `LinkStorm` with 13,500 links, and leaves out the kernel's memory.
500,000 direct units have 1,000,000 links, and so need 17 GB and 11 cores for them, or an estimated 25 cores while they are steered. That fills 10 nodes at the default `max_links`, with 4 cores and 8 GB each, or 59 under a limit of 20,000 open files. Neither has been run.

## The record

Single runs, **as of 0.4.0 or earlier**. The methods are in the journal, for [size](archive-figures.md) and [old archives](old-archives.md).
The journal also has [paid against true energy and the width of its bounds](bounds.md), and what [counters](../bugs/M7-counters.md) and doubts add to a row.

| | measured | aim |
| --- | --- | --- |
| a day at 60,000 units, scaled from 15 minutes of RegD with 3,000 in virtual time | **4.0 GB** ideal, **4.3 GB** real | 3 GB |
| with 60 days of segments: a restart; an old day's export; a month's proof | 2.6 s; 12.4 s; 32 s | 5 s; 15 s |
| a backup of 12 idle pools | 6.2 s | |

In this release, a day's series took 0.33 s to read with 60 units enrolled, and 0.44 s with 50,000, the most in one log. The aim was 2 s. A pool with shards reads none of them.
Settling it costs about 3% of a core for 60,000 units. Both are from a made-up pool on two cores of a busy AMD EPYC ([method](series.md#measured)).

## A thousand pools

200,000 real units in 1,000 pools on six nodes in three sites, for 150 s. One site is killed, and another is cut off.
One run of `tidewell drill --profile` at 50b919fa, on a quiet AMD EPYC with 32 cores. [The journal](cheap-pools.md) says where the time goes.

| | | aim |
| --- | --- | --- |
| silent misses | 0 | 0 |
| unalarmed misses | 1 | 0 |
| delivered | 98.75% | 97% |
| pools that missed no target around a lost site | 92% if killed, 82% if cut off | 90% |
| the most that one missed then | 6 | 1 |
| false alarms | 8.2% | |
| worst overshoot | 26% | |
| busy cores of all nodes | 9.6 | 4 |
| median dispatch | 64 ms | |
| p99 dispatch outside faults | 129 ms | 150 ms |
