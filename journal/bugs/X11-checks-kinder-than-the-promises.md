# X11: Checks that were kinder than the promises (partly open)

Found by: a tester of the known issues.

**Showed.** Three searches had been cut, and the node world's checkers had twelve excuses. One of them hid the loss of confirmed awards.

## The former searches

| search | seeds | commit | result |
| --- | --- | --- | --- |
| P1, slow links | 400 | 0f955694 | All pass. |
| P21, sleepers | 120 | 0f955694 | Only seed 79 fails. It offers an `in_time_kw` of 181.1, where at most 171.9 is allowed. |
| N33, first `short` | a part of 600 | 61764049 | Seeds 68, 207 and 235 get no `short` in time. Seed 261 states 782 kW, where 1,053 lack. |
| `KilledBackupTest`, both pools at once | one run | ed7f5da9 | It passes. |

## The node world

Seven excuses were taken out, and no seed failed by that:

- Times, owners and pay were not judged after a start beside a wrong clock.
- Exit 0 with any warning confirmed a change.
- A change that was refused at its first attempt could take effect.
- A shard that "has a record of its own" counted as restored.
- An error counted as the answer `unknown`.
- Only a schedule's last row was compared.
- A unit could be in no listing of the final audit.

Seed 78 fails on 61764049, and not for their lack: "seq 7 had no verdict in time". Two replicas lose power 1.0 and 0.7 s before the deadline.
The third was cut off until 5.7 s before it, and a fourth node has no replica. Both run on, and the first notice comes 2 s late. The cause is not traced.

The other five went later:

| it passed | now |
| --- | --- |
| No alarm was owed with late meters, or with any unit in trouble. | Every miss of over 1.5 bands that is owed a notice in time is owed an alarm, but for the case of N30 below. |
| Any alarm within a deadline either way counted, and so did a refused target. | The target's own counts, or one that stood on a stream between its due time and its deadline. |
| No `short` or bounds were judged after a change of units or an award, and no repeat. | All are. A unit that joins after the notice may lessen the gap, as [the manual](../../docs/concepts/proof.md#what-it-cannot-see) says. |
| A standing target was not judged after a trade. | It is, beside every schedule that the pool may have had. |
| No statement was judged with a schedule or after a restore, and no owner's. | They are. That found owners' bounds too narrow, for what cancels within a record. |
| An error was a finding only with an exception. | Any is, but for a full or damaged disk once the run has caused one. |

Schedules are also compared between chores, and the series after a change of units. The world got [wider](../decisions/a-wider-node-world.md) too.

## Other checks that had been loosened

Read by someone who wrote none of those changes.

| check | verdict |
| --- | --- |
| The three searches | They have their 400, 120 and 600 seeds again. |
| Warnings under test loads (P7f) | The former test is back beside the ceiling, and passes with no mark. |
| `STAYS_OUT` on five market seeds (P19) | Each change gives a seed another course, so those five show nothing now. The market's world still checks it on every seed. |
| The audit's `LAST_WORD_S`, from 9 to 27.5 | Not as strict. It is what the manual promises since the same change, with 0.5 s for the way. Not restored. |
| The audit's `paid`, from 0.5% | Not as strict: beside the bounds it lets the figure be 1, 2 or 4% off, by the kind of agent. Not restored. |
| The marked tests of L2, L13f, I11, N20, S5, S8, N11 and N12 | Not restored, and not compared one by one. The pages of L13f and N20 argue that no fix is possible. |
| `KilledBackupTest` may lack one row | Sound. It is only the last row of the grounds, dated after the day, where retention has cut the original and the backup has stubs. All else must be equal. |
| `SeriesChecker` lets a `time_in_doubt` row be off | Sound. It must be off by the exact step of a clock that was set wrong before, and have a target that truly stood. It does not ask whether the mark was needed. |
| `Interrupted` is an `Error` | Sound, and stricter: no handler of the product's runs after its death. Only the disk that threw it catches it. |
| `SharedProcessorTest` | Tightened. It counted 19 commands of any epoch, and now asks for one of each accepted epoch. |
| `ExamLoadsTest` allowed marked notices at rest | Looser than no warning at all, which is the cost of a `met` that waits for every meter. It now also asks that test loads add none. |

## What remains

- With late meters, a marked notice in time stands in for the alarm, while N30 is open. Without that, one seed of some 900 failed: in 2000000020 a target was missed by 1.8 kW, with only a marked notice.
- An owner's bounds may miss by a second of its unit's power: [X24](X24-an-owners-bounds.md).
- Seed 2000000058 once gave bounds of -1.6 to 0 kW where 8.7 kW lacked, under slow disks and late meters. It is not traced.
- Owners are not judged if their pool has any `off_schedule_kwh`, since no statement gives their part of it.
- The bounds of a repeated warning are not judged in the node world, nor the size of a cut to an award.
- After a pool's first award, it need not be seen to follow a standing target.
