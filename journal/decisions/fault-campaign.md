# Random faults on real processes

`tidewell campaign` draws faults from a seed, runs real nodes through them, and has both checkers score each history.
Each run has 12 pools on 3 or 5 nodes, which all replicate every pool, so one fault is a failover for some pools and a
lost shard holder for the rest. A fault is one node hit by one event.

## The first results

The current ones are in the [figures](../../docs/figures.md).

| | 60,000 units, 3 replicas | 30,000 units, 5 replicas | 3,000 units, 3 and 5 | goal |
| --- | --- | --- | --- | --- |
| commit | 33c0da5 | 33c0da5 | 5574ed7 to f719a3d | |
| machine | 8 vCPU, saturated | 8 vCPU, saturated | 32 cores, shared | |
| seeds | 10 to 14 | 15, 16, 18, 19 | 201 to 204 | |
| faults | 105 | 108 | 90 | 200 |
| breaches of promises 1, 2, 4 and 5 | 0 | 0 | 0 | 0 |
| silent misses | 3 | 10 | 3 | 0 |
| failovers timed | 486 | 245 | 349 | 50 |
| failover, median and p99 | 1.37 s, 2.98 s | 1.36 s, 1.91 s | 1.33 s, 1.50 s | p99 1.6 s |
| failovers that missed 0, 1, more targets | 416, 29, 49 | 208, 12, 34 | 348, 12, 2 | at most 1 |
| holder losses that missed 0, 1, more | 274, 11, 61 | 401, 9, 104 | 328, 6, 0 | 0 |
| majority's return to acceptance, median and worst | 0.9 s, 15.7 s | 2.0 s, 15.7 s | 0.2 s, 5.1 s | 6 s |

The two checkers passed and failed the same runs. Failovers of one fault are not independent, since several pools share the node.
A failover is timed to the successor's first command, so it includes any time in which the successor had nothing to send.

Four earlier runs (seeds 1, 2, 3 and 101) used the first planner, with 96 faults in all. One of them, at 60,000 units and 5 replicas with
cores to spare (seed 3, bf1fe2c), had a failover p99 of 1.46 s, and missed no target in 59 failovers and 133 holder
losses. Between them they found the first four defects below, and seed 2 broke promises 1, 3, 4 and 5.

## Why targets were missed

On the 8-vCPU machines, 1,024 targets were missed in incidents that kept a majority. Of those, 398 fell in a run's first
incident, 12 s after the first target, and 325 in the incident after a lost majority, which is often a
restart of the whole cluster. In both, new JVMs are compiling on a machine with no core to spare. With cores to spare,
the first incident missed none. So these figures mostly measure the cost of a cold start.

At 3,000 units, about one failover in 25 misses a target with the predictive planner, against one in 70 with the first.
In one case that was traced, power dipped by 5% just after the successor's first plan. That looks like holds running out during the
failover, but it was not confirmed, and [the cause was another](young-successor.md).

Needless notices were 3 to 11% of delivered targets. Half follow a lost majority, when no node could judge the last two
targets. Most of the rest are `unconfirmed` from a replica whose last call fell inside a failover. A node that was cut off also said
`short` about units that it merely could not hear, and now says `unconfirmed`.

## Defects found

| what happened | cause | now |
| --- | --- | --- |
| One flipped bit kept a node from ever starting. The next disk replacements then lost the whole record (seed 2). | The data folder's label had no checksum, so it read as another cluster's. | Fixed: a damaged label is survived. |
| A notice came 0.6 s late (seed 101). | The target waited in a busy node's socket, which its `age_ms` cannot show. | Fixed: lateness against the pool's period brings the verdict forward. |
| Targets were accepted after their deadline (seed 3). | A restarting node bound its HTTP port 4 s before it served. | Fixed: it binds late, and refuses targets just after a stall. |
| Every node was killed while a target was open (seeds 1 and 204). | No process was left to send the notice. | Stays. The third promise needs one live replica. |
| The first targets after a restart of the cluster were silent misses (seed 202, and the 8-vCPU runs). | A cold JVM was slow to read them, and had no earlier target to time them by. | Fixed in steps: see [late targets](late-targets.md). |
| A target was judged by a deadline 3.5 s too late (seed 204, p12 at 196 s). | It waited out a cut between the operator and a node while the majority was lost. Lateness was measured modulo the period, which hid whole periods. | Fixed in be715dc: when seqs were skipped, whole periods count too. `NoticesTest` has the case, but no campaign has been run on it. |

The operator client could have hidden the late acceptances by hanging up at each target's deadline. It was left as it
is, since a real operator may wait.

## With disk faults and a second operator

60,000 units, one run on each 8-vCPU machine, with every episode. Seeds 41 to 45 have 3 replicas, and 46 to 49 have 5. No conflicting
target was accepted, of about 13,000 offered. The [young successor](young-successor.md) was fixed before all of these.

| | 3 replicas, 292d71b | 9bb969a | 551eb8e | 5 replicas, 292d71b | 9bb969a | 551eb8e |
| --- | --- | --- | --- | --- | --- | --- |
| runs, faults | 5, 130 | 5, 130 | 5, 130 | 2, 68 | 4, 136 | 4, 136 |
| units for each busy core, thousands | 29 | 24 to 28 | 17 to 20 | 15 to 16 | 14 to 17 | 10 to 13 |
| runs that failed | 0 | 0 | **1** | **1** | **1** | **1** |
| failover, p99 and worst, s | 1.54, 1.59 | 1.55, 1.64 | 1.57, 1.61 | 1.53, 1.59 | 3.05, 4.63 | 5.11, never |
| failovers that missed 0, 1, more | 445, 5, 0 | 455, 0, 0 | 450, 4, 0 | 132, 2, 0 | 281, 2, 11 | 216, 12, 84 |
| lost holders that missed 0, 1, more | 390, 0, 0 | 385, 0, 0 | 378, 8, 0 | 238, 0, 12 | 449, 0, 25 | 331, 12, 113 |
| slow or full disks that missed 0, 1, more | 175, 5, 0 | 166, 3, 11 | 153, 2, 25 | 60, 0, 12 | 125, 4, 15 | 97, 7, 40 |
| a majority returns, median and worst, s | 0.4, 3.6 | 0.5, 4.8 | 0.9, never | 0.3, 1.6 | 0.4, 1.2 | 0.5, 2.1 |
| every node restarts, median and worst, s | 4.1, 6.8 | 5.0, 7.8 | 7.3, never | 11.5, 16.5 | 10.2, 17.6 | 15.5, 28.1 |
| delivered, outages included | 91 to 94% | 91 to 93% | 87 to 91% | 92% | 91 to 93% | 32 to 91% |

"Never" is a pool that had not recovered when its history ended, or for a failover when the next fault came.

**What is left is the restart of every node.** At 9bb969a, 62 failovers, lost holders and disk faults missed more than one target, and 59 of
them were in the incident right after it. The election takes 0.4 to 0.8 s once the
nodes are up. After it, cold code needs every core for 6 to 10 s, and with five nodes on one machine for up to 20 s. With the first compiler alone, targets were
accepted after 2.5 to 2.8 s in three runs, against 3.4 to 4.0 s in four; with 5 replicas after 4.0 s against 6.3.

The machines of the last round were probably a quarter slower: the time in the kernel and outside the drill rose as much as the nodes' own. That was not
confirmed by running both commits on one machine. Five replicas saturated them, and in seed 47 a simulator fell 49 s behind.

| failed run | cause | now |
| --- | --- | --- |
| 46 at 292d71b | The drill started a slow disk 1.8 s late. | Fixed in 79aafad. |
| 46 at 9bb969a: **a silent miss** | The next seq lay 3 s in a cut while the majority was lost, and whole periods counted only after skipped seqs. | Fixed in 551eb8e. |
| 42 at 551eb8e: **promise 5**, by both checkers | Two revisions first reached a unit over 1 s after the majority was lost, 9 s after a restart of every node. The one that was read was proposed 0.2 s before the loss, and committed within 0.2 s after it. So it was held up on its way out of a starved node. | Not traced further, and not fixed. |
| 46 at 551eb8e | One unit read over 20 commands in 10 s, with a simulator 7 s behind. | Taken for the simulator's lag. |

Of 21 short runs, most of which tried compiler settings on restarts, three failed. One had 3 silent misses on a starved machine, before the last call allowed
for a late process. The histories of the other two were not kept.

## Not covered

A real `ENOSPC`, a failing `fsync`, and a loss of power. A fleet of 3,000 fills no sealed segment in one run, so only the larger runs can test
their repair.

## The runs of 0.2.0

Seeds 916 to 922 ran at 3f47274, and 922 to 926 at 9ca645d. [Figures](earlier-figures.md#faults-on-nodes) has the totals. Seed 922 broke promise 3 in the
first batch, through [a coordinator that slept with its majority](late-targets.md#a-coordinator-that-slept-with-its-majority). Timing is real, so its passing in the
second is weak evidence, and a test has the case. The misses at failovers and lost holders in these runs were not traced.
