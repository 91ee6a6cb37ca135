# A successor that has just restarted

**Problem.** About one failover in eleven missed a target, and one in thirty missed several. The two earlier guesses were cold
JVMs on a saturated machine, and holds that ran out before the successor's first command. Both were wrong.

## How it was traced

Three campaigns at 0bfb345 (60,000 units, 3 replicas, 8 vCPU) were read target by target. Every missed target had been accepted
and reached. Power sagged by about 4% for 2 s, starting 0.3 s **after** the successor's first plan, while the setpoints still
summed to the target. In a smaller drill with the same kills, under 1% of a pool's holds lapsed in any failover.

Nearly all the sags followed a kill, and campaigns put kills in a row. So the failovers were sorted by the successor's age:

| the successor's process was | failovers | with a miss | targets missed |
| --- | --- | --- | --- |
| under 15 s old | 85 | 12 | 16 |
| 15 to 30 s old | 88 | 6 | 7 |
| older | 91 | 0 | 0 |

A planner learns a unit's response only when the unit moves, and slow units are seldom moved. A young planner takes them for
average, and levels load from quick units onto them. The quick ones let go at once and the slow ones arrive seconds later.

## Options

| option | |
| --- | --- |
| Young replicas stand later in an election | Not built. It fails when all survivors are young, as in a rolling restart, and piles pools on the oldest node. |
| Do not level a unit until it is learned | Not built. A successor would still steer with the wrong model. |
| Keep the responses in the log | Not built. It would also survive a restart of all, but puts 80 bytes a unit into every snapshot, and an older release stops at a new kind of entry. |
| **Ask the coordinator once after each start** | 793876e. A pool of 5,000 takes five messages. An older release ignores the question. |

## Result

Full campaigns of the same size. Other changes landed between the two commits, and the seeds draw other faults.

| | runs | failovers that missed 0, 1, more targets |
| --- | --- | --- |
| 0bfb345 | 3 | 265, 13, 5 |
| 292d71b | 5 | 445, 5, 0 |

The five that remain left the corridor by at most 1.2 bands, in the last moments before the successor's first command took effect.
In the two like them that were read in the smaller drill, the last revision had overdriven, and counted on a next one to take that back.

After a restart of every node nobody has anything to teach. The lessons have since grown into [a checkpoint](leader-only.md).
