# Random faults on real processes

`tidewell campaign` draws faults from a seed, runs real nodes through them, and has both checkers score each history.
Each run has 12 pools on 3 or 5 nodes, which all replicate every pool, so one fault is a failover for some pools and a
lost shard holder for the rest. A fault is one node hit by one event.

## The first results

The current ones are in the [figures](../docs/figures.md).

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
failover, but it was not confirmed.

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

## Not covered

Slow and full disks, two operators with conflicting targets, and fsync, which only a real loss of power tests. A fleet of
3,000 fills no sealed segment in one run, so only the larger runs can test their repair.
