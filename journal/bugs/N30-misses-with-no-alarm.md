# N30: Some misses get no alarm (open)

Found by: a review of the checks that changed with [one judge](../decisions/one-judge.md).

**Showed.** A plain miss is a target from which power stays over 1.5 bands away. Some get a marked notice and then `unproved`, with no alarm within 4 s. The aim is none.

| where, all with prompt counters | plain misses | with no alarm |
| --- | --- | --- |
| the lab: 120 real units, a signal that jumps, no node fault, 16 seeds | 39 | 6 |
| the audit: ten runs on real hardware, through faults | 391 | 25 |

The worst was 14 bands off. The lab's gate hardly shows it.

**Why no check saw it.** In 0.5.0 a target without `met` ended in an alarm, so two checks together demanded one for each miss. Both then took `unproved` for a last word.
The audit put nothing in its place, and the seeded worlds took any alarm within two deadlines.

**Cause.** After a jump, the estimate of a small real pool is several bands off, and it was trusted to 0.6.

**Fix, in part.** [The estimate has a doubt](../decisions/on-track.md#doubt), which takes such misses from about 10% to about 1%.

**What is left.** Units stall in a way that their kind has not shown yet, or a loss of two bands lies on units that report every 3 s. Or reports that come seconds late refute an estimate that had already reached the target. Among thousands of rules that were replayed on recorded estimates,
none had no such miss within the aim for false alarms.
[Three more parts of the doubt](../decisions/on-track.md#small-pools) nearly ended it in pools of under 30 units, but showed no gain on fresh seeds with 40. The audit's runs were not repeated.
On 300 further seeds of `real-sharp` with 40 units, from 3001 on, 8 of 1,082 plain misses had no alarm, with 3.3% false alarms (a46c8286).

**A second witness.** In 400 runs of 40 real units, ten targets were plainly missed with no alarm. In eight, the counters' hindsight had stayed over 1.25 bands away by the last call. In a pool of under 400 units with one log, that is now an alarm too.
The limit was chosen on those runs. Asking for one band raised false alarms from 3.9 to 5.9% on 200 fresh seeds.
The other two were missed by just 1.5 bands. Eight more cases were lapses of little over one band around a target of zero, which is within the meters' noise.

In seed 645 of the market's world, the counters of twelve units with no lag showed a finished jump as 7 kW more to come. That correction carried the estimate through a target that power missed by two bands.

**Test.** One case of `UnalarmedMissTest` holds the share under 3%, and the other is expected to fail. The audit's `3s` checks the same on real processes.

## Why none is not reached

The second witness has [since changed](P62-false-alarms-of-tiny-pools.md). In 1,200 runs of 40 units, 2 of 3,932 plainly missed targets had no alarm near them. A few lapses of little over a band have none either.
A doubt wide enough for those two raised false alarms to 10%. At 30%, two targets still had no alarm of their own.

[A doubt that was newer than its estimate](N102-a-doubt-newer-than-its-estimate.md) caused two more, with exact meters, and is fixed.

Before that fix, 900 runs of 40 units had 11 such misses among 4,330, in ten runs. Wider doubts were tried on those ten, and on 30 fresh ones with about 185 misses:

| rule | left in the ten | in the fresh runs | their false alarms |
| --- | --- | --- | --- |
| As it is | 11 | 0 | 5% |
| 1.5 times the doubt | 2 | 1 | 10% |
| Twice the doubt | 0 | 1 | 15% |
| An alarm unless the proof's bounds rule out a plain miss (counted, not built) | | | 72% of delivered targets |

A change of the alarms shifts each run, so some of the ten just took another course. No width ended the misses, and none was kept.
Only the last rule misses none by its nature, and an alarm that is nearly always on tells nothing. That is a choice, and no proof that a better estimate could not catch these, so the bug stays open.

The bound that holds is `UnalarmedMissTest.noneIsMetAndEachHasANoticeByItsDeadline`.
