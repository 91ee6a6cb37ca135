# Only the leader estimates

For one release, followers on large nodes [estimated again](../bugs/L62-slow-takeover.md). Now [a slow successor reads less](quick-takeovers.md) instead.

## The problem

Every replica ran a planner, so that a successor would start with what was learned. [Skimming](skimming.md) had halved the followers' reports, and they still took about a fifth of all CPU
by the profile. Since [one judge](one-judge.md), nobody read their estimates. Each new rule of the estimator also had to be taught that a unit may be skimmed.

## The design

`Understudy` stands in the planner's place. On a follower it only keeps what it is told. A successor makes a new planner, gives it the checkpoint, and tells it the rest again in its order.
So the planner has no second way in, and a successor is a young replica that has been taught.

- **The checkpoint** has what three reports would not show again, about 200 bytes a unit. One method in each class both writes and reads it (`Lesson`).
  It has neither clock offsets nor commands, so an old one cannot misdate a reading or hide a setpoint. The quickest round trip is left out too: it vouches only for the offset that was found with it.
- **A report keeps what its replica knew of it:** [how far it was thinned](../bugs/P24-thinned-reports-at-a-takeover.md), and [how late it was](../bugs/P24b-late-reports-at-a-takeover.md).
- **What is forgotten is said.** The new planner is told that commands were missed up to the last one that was dropped. Until its first reading, a unit then counts as anything within its nameplate.
- **The planner's age is inherited.** Rules on sleep depend on how long a planner has listened.
- **A takeover works in turns of 10 ms**, so that the new leader's log goes on. Targets are held meanwhile, as during the fence wait. A shard's leader sends news without sums, so that it does not count as lost.
- **A deposed leader keeps its planner for 12 s.** Leadership that flaps on a full machine then costs no replay.

## How much to replay

Against 5d42f7e7 in the lab, 800 units, 20 fresh seeds. Differences are in points. Their standard errors are about 0.8 and 1.4 for `real-failovers`, and 0.2 to 0.7 for `real-three-failures`.

| all reports of, and each unit's last | checkpoint each | `real-failovers`: delivered (93.7) | `met` (64.5) | `real-three-failures`: delivered (95.1) |
| --- | --- | --- | --- | --- |
| 25 s | 10 s | -0.1 | -0.3 | -0.1 |
| 16 s, 3 | 20 s, or 4 s after a change | +0.1 | -3.1 | |
| **8 s, 3** | the same | +0.1 | -5.1 | -0.2 |
| 8 s, 8, and every command | the same | +0.5 | -5.4 | |
| 6 s, 3 | the same | +0.4 | -6.1 | -0.1 |
| 5 s, 3 | 10 s | -0.5 | -6.6 | **-1.5** |
| **1.2 s, 3**, as in a full shard | 20 s, or 4 s after a change | +0.3 | -7.7 | -0.5 |
| 1.2 s, 2 | the same | 0.0 | -10.4 | -0.7 |

- The loss of 1.5 points is the drain that skimming once missed too. It fell between the last checkpoint and the first report that was replayed. A checkpoint each second mended it, at twenty times the cost.
  Followers already hear the usable power once a second, so a change of 1% in that brings the next round forward.
- **Fewer targets are proved.** That family has nine failovers in 105 targets, so about half a target of each failover ends as `unproved` and not as `met`. We first blamed the commands that are left out, and the number of each
  unit's last reports; the fourth row shows that it is neither. With one failover a run, the loss was spread over the half minute after it, so something that 25 s of reports teach is not in the checkpoint. It was not found.
- On ideal hardware nothing differed in `failover`, `three-failures` or `loss-of-coordinators`. No run of any row had a false `met` or a silent miss.

Targets missed of 540, on 30 seeds of 600 real units under 90% activation:

| | 705dfa5e | 5bc5184a |
| --- | --- | --- |
| one leader lost | 0 | 2 |
| two, 5 s apart | 1 | 0 |
| one, and no lessons ever arrive | 0 | 8 |

So a successor without a checkpoint is safe, and worse than a follower that had learned by itself. It occurs only within a second or so of a replica's catching up.

## The time of a takeover

40,000 real units on one thread of a busy machine, with all 8 s replayed, in ms:

| | enrolling | checkpoint | reports | commands | in all |
| --- | --- | --- | --- | --- | --- |
| warm, three times | 27 to 35 | 20 to 28 | 320 to 450 | 100 to 140 | 480 to 640 |
| the first in a warm process | 43 | 98 | 519 | 269 | 1,000 |
| a node that had never led, three nodes on four cores | 224 | 173 | 1,142 | 414 | 2,360 |

The last is longer than the fence wait. The lab has no processor time, and could not show it. So a successor reads only the newest 65,536 reports beyond each unit's last three (fc2ec250).
The bound is a count and not a time, so that a seed replays exactly.

That helped less than we hoped. The same cold drill then took 2.3 and 1.6 s for 196,000 and 163,000 reports, on a machine that was busier still, since reports go on coming meanwhile.
**So a node that has neither led nor [warmed up](cold-start.md) can outlast the fence wait in a full log.** Ten full shards, or 300 pools, that take over together were not measured for this page.

Leaving out old commands also left out a unit's debt, and the audit saw a successor send 6.7 commands at once where 5 are promised. Every command since the unit's budget was last whole is now replayed (23e7522a).

`peak-failover` with 24,000 units on four busy cores, one run each: 705dfa5e delivered 100% with a p99 in faults of 1,358 ms and 11.7% false alarms, and 5bc5184a 99.67% with 1,300 ms and 8.7%.

## What it gained

200,000 real units in four pools for 48 s, on a quiet machine of 32 cores. These are the whole machine's CPU seconds in the first 100 s of the drill, with the simulator, the start and compiling.
The runs were cut off there by a mistake, before they printed their stages.

| 705dfa5e | 5bc5184a |
| --- | --- |
| 616, 605, 596 | 542, 574, 547 |

The live heap of a whole node with one pool of 48,000 real units, after 130 s, in KB a unit:

| | leader | followers |
| --- | --- | --- |
| 705dfa5e | 4.7 to 4.9 | 4.7 to 4.9 |
| fc2ec250, with others' changes too | 5.0 | 3.6 |

The aim of 2 KB is missed. By the histogram a follower has 0.9 of recent reports and 0.3 of commands, and 1.4 of other bytes that the leader has too, among them the log, names and the checkpoint.

## What was not built

| option | why not |
| --- | --- |
| Followers keep whole batches unparsed | It would save 300 to 400 ns a unit-second more, by the profile. But every replica keeps each unit's open record, which stands in for one that a reboot loses, perhaps hours later. That cannot be learned again, so it would need a checkpoint that is merged and never lost. A successor would also have to decode all 8 s to find each unit's last reports. |
| A checkpoint of the whole estimator | About 2 KB a unit each few seconds, with clock offsets that are true only on one node. |
| One warm heir | It saves only half, and may lose the election. |
| Every replica estimates while there is no leader | On a full machine each election would then fill it further. |

## What failed

Keeping a report first cost 90 ns and dropping it 60, where copying it should take 10. Fetching each block of the ring in one loop changed nothing that could be measured (222 and then 352 ns a unit-second, in two different drills).
The profile then showed each unit's counter, of one byte, which had left the cache between two ticks. Reports are now counted twice a second, in one pass. In a third drill the ring then cost 175 ns, takeovers included, though one follower was away for part of it.
