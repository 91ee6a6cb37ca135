# Where a node's CPU goes

The aim was 50,000 units for each busy core. This work reached 22,000 at 60,000 units, up from 14,000 to 20,000.
[A later profile](ticks.md) showed what this one missed.

## The profile

A calm drill of 60,000 units and 3 nodes at 42b3ea2, on a shared 32-core AMD EPYC machine, sampled by CPU time
(`jdk.CPUTimeSample`). It leaves out compilers and collectors, which took another 0.3 of 2.8 cores.

| work | share |
| --- | --- |
| the planner follows reports, on all three replicas | 23% |
| MQTT threads, over half of it in the kernel | 14% |
| Raft, and applying entries | 13% |
| peer threads | 9% |
| parsing | 9% |
| disk threads | 4% |
| figures for people | 4% |
| revising | 4% |
| the rest of the pool threads | 16% |

Nothing stands out, and the hottest lines only read a unit's state: the cost is waiting for memory, three times over.
Deciding what to command is under a tenth.

## What was tried

One run each on that machine, with the profiler on in the first three. Cores over three nodes, from 22 to 40 s.

| change | pool threads | G1's marking |
| --- | --- | --- |
| before; relayed copies already skipped by checksum, and figures shared for a second | 1.64 | 0.11 |
| reports taken once a tick and not every 20 ms; heap starts at 512 MB (eae1747) | 1.48 | under 0.02 |
| and each batch's units read ahead from dispatch (dropped for the planner's own way) | 1.38 | under 0.02 |
| 8cf91dc, with the planner's read-ahead, and no profiler | 1.18 | under 0.02 |

Followers could hear only every second report, which would save about a tenth. That was not built: the planner takes a
gap of 1.25 s for a silence, and a successor would start with worse knowledge just when it is needed. Reaching 50,000
needs both that and a unit's state in one flat row, since sockets, disks and the JVM alone take about a core.

Calm drills of 230 and 270 s, in which the start counts for less, gave 25,200 and 25,600 units for each core.

## Memory

A node with 60,000 units has 205 MB of live objects. How much more it takes depends on the heap's limit, because G1 lowers
its bar for growing while the heap is far below that. Peak resident memory of three nodes, in calm drills of about 4 minutes:

| limit | MB |
| --- | --- |
| 30 GB, the JVM's default on that machine | 1,531 to 1,813 |
| the same, with `G1ExpandByPercentOfAvailable=0` | 1,273 to 1,294, and still growing |
| 4 GB, which is now the default | 803 to 908, read near the last target |

A limit of 700 MB would guarantee 1 GB, but would halt a node whose queues fill during a fault, or whose fleet has grown.

## 500,000 units on 32 cores

`tidewell bench --units 500000 --pools 50 --largest-pool 120000 --nodes 10` at first never started: after 300 s
no simulator had linked its units. Netty accepts one connection for each look at the sockets, and the MQTT threads
[look every 20 ms](reading-reports.md), so a node took in about 50 links a second. The listener now has a thread of its own
(8cf91dc). That drill then reached its first target in 45 s, and one of 60,000 units in 13 s, down from about 50.

The first run failed. Its host also withheld about 2.5 of the 32 cores.

| | measured | aim |
| --- | --- | --- |
| delivered | 48.1% | 96% |
| dispatch latency | p50 353 ms; over 1% of targets never accepted | p99 250 ms |
| cores in use | 27.5: nodes 17, simulators 10 | |
| a node's peak memory | 1.7 to 3.8 GB | |

The machine was full within 20 s. The threads of the largest pool got under half a core each, and its targets
took 1 to 4 s to accept. No miss was silent, and promises 1, 2, 3 and 5 held. Promise 4 was scored as broken, for 17,680
rows: at least one pool had no answering unit in the last minute, so the drill gave up waiting for its records. The
same symptoms were later [reproduced in a starved simulator](simulator.md#a-simulator-that-falls-behind), where the records were late and not lost. With a broken promise the run has no official
figures.

The second run, at c38b322 on another 32-core machine, delivered 97.6% and kept every promise, by both checkers. Large pools
surveyed less often by then, and reports cost less. Nodes took 14 cores and simulators 10, so there is little to spare.

## What is left in the dispatch module

A flight recording of `bench` near 9ec5a0e (three nodes, 45 s, 5,890 samples of Java code, on a busy shared machine) gave the dispatch module about 28%. Parsing reports was 11.7 points of that, and the three
tables that a report touches 11.2. Relaying and the ticks came to under 4 together, with no method over 1. The rest is mostly the planner, following every unit on all three replicas.

We guessed that the tables wait for memory, and read a batch's rows ahead, as the planner does. Their share fell from 11.2 to 9.3. But that of parsing, which had not changed, fell from 11.7 to 10.1 in the same
recording, so nothing was shown, and the change was dropped. A real gain needs reports as flat rows from the socket to the estimator, or fewer replicas that follow each unit. Neither was built.

## A reference stored with each report

Dated readings made a report dearer, so `bench` was profiled again at 0792598e: 25 s of three nodes, 10,049 samples of CPU time. The shared 32-core machine had a load of 25 to 140
in all these runs. So shares can be compared, and totals hardly.

| work | share of Java threads |
| --- | --- |
| the planner follows reports; a fifth of it is fetching units | 26% |
| MQTT threads | 12% |
| parsing, clock pairs and the feed | 15% |
| peer, disk and HTTP threads | 11% |
| applying entries, mostly commands | 6% |
| surveys and plans | 6% |
| figures for people | 4% |
| proofs and verdicts | 2% |
| Raft, ticks and the rest | 18% |

We had suspected the proofs, and logarithms. Neither matters. The largest single cost was in no profile of Java code: the kernel's count for each thread showed G1's refinement at 33 of about 330 CPU
seconds. A report stored up to four references in its unit: three enums, mostly unchanged, and the kind's newest mean. Each store in an old object makes the collector scan 512 bytes around it.

| change | result | kept |
| --- | --- | --- |
| An ordinary report stores no reference (762ea28a). | Refinement fell from 0.24 to 0.01 cores late in the drill. The collector's pauses had taken 10 CPU seconds for 143 of the pool threads, against 21 for 171. One run each. The lab took 5% less CPU. | yes |
| The feed and the clock pairs read 64 rows ahead (4d91e3d7). | Against parsing, which had not changed, their cost fell from 1.36 to 1.00, which is about 2% of the Java threads. One run. The earlier attempt above saw the same 2 points, but no change against parsing. | yes |
| The census fetches units as reports do (4d91e3d7). | Dearer: from 0.49 of parsing to over 0.55. Units in the order of slots gain too little from it. | no |
| The planner's read-ahead keeps slots and not references, to spare the collector's fence (4d91e3d7). | From 0.83 of parsing to 0.79, and 3% more CPU in the lab together with the census. Nothing shown. | no |
| Three parts of a unit are touched at their true ends. | The JVM orders fields by size, so the touched ones lay side by side. The first read of the register's far end was 1% of all samples. The gain was not measured. | yes |

The lab's table for `calm`, `maker-outage` and `real-three-failures` was the same byte for byte before and after the first four.

`bench` gave 19,100 units for each busy core before, 21,900 after the first change, and 18,300 with the first four. All had the profiler on, and delivered 86.2%, 93.6% and 98.2% as the machine's load varied.
They cannot be set against the 32,000 to 37,000 of 0.3.0 on a quiet machine. A run of 0.3.0 and two newer builds side by side overloaded the machine, and was stopped. **Whether this release is as cheap as 0.3.0 is not shown,
and the aim of 100,000 is missed.** No remaining method has over 3% apart from sending on sockets. [Followers that skim](skimming.md) came next, with a count of all threads.
