# N30: Some misses get no alarm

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
Only the last rule misses none by its nature, and an alarm that is nearly always on tells nothing.

## The rule

So the product claims less, and keeps that. A marked notice says "not known yet" in every view, and never "on track". A plain miss has a notice in 4 s, is never `met`, and has its alarm within a second of the first readings that show it.

That second half did not hold either, for four reasons:

- Readings raised an alarm only beyond all the proof's margins, which are a band or two wide. A miss within them ended as `unproved`. Now readings are also taken at their word (`Outlook.ReadOff`).
- Nothing but a `met` was told from 8 s after the deadline on. Real meters are read 6 to 10 s after it.
- A successor left a target alone if its predecessor had had the last call.
- An overdue target was looked at every 450 ms, which is every 800 ms on a crowded node, by a proof of up to 850 ms ago. A shard's was up to 950 ms old. Each look now has a new proof, and a shard sends one every 400 ms.

The table has 24 seeds of 120 real units with late counters, of which a tenth to a third stop following. A cell has the plain misses with no alarm that names them. Each of those had the pool's alarm in time.

| readings count as | misses with none | false alarms in a maker's outage, 47 units |
| --- | --- | --- |
| nothing but the proof (40 seeds) | 17 of 156 | 1.4% |
| the bounds with no margin for noise (40 seeds) | 17 of 155 | 1.4% |
| their middle, but for silent units' nameplates | 3 of 93, and one of 114 with shards that had no alarm at all | 0.9% |
| **their middle, but for half of those nameplates** | 3 of 94, and none of 117 with shards | 0.9% |
| their middle | 4 of 97 | 5.5% |

Those three missed by 1.5 to 1.8 bands. A unit that has stopped repeats a zero, which may be a frozen meter, so its readings do not show the whole miss.

**Cost.** No rise of false alarms showed on the seeds that the rule was chosen on. In the gate they rose from 2.4 to 8.6% in `real-late-counters`. This rule is the likely cause, which is not shown. A shard takes 2.4 times as many proofs, and a log with an overdue target about twice as many. The processor time of that was not measured.

**Among a thousand pools,** 302 of 3,432 plain misses had no alarm within 4 s, and seven impossible targets had no `short`. Ticks of 400 ms alone did not bring that back in the lab: a maker's outage and a pause left none of 34 misses unalarmed, and no target impossible. That run's simulator fell up to 10 s behind, and it was not repeated.
By the rules, a target that only silent units put out of reach gets an alarm and no `short`, since they may hear.

**Tests.** `UnalarmedMissTest`, which dates each unit's readings as they reach the nodes, with late meters, failovers, shards and long ticks. The node world no longer lets a marked notice stand in for the alarm. The audit's check is `3s`.

## The first readings, and an alarm of its own

The test had waited for the slowest unit's reading, and taken any alarm of the pool. It now works out from the reports when they first keep the target over 1.5 bands away, whatever the unread units will show. The target must be named by an alarm within a second of that. A miss that they never show so plainly keeps the former check.

Losses behind late counters then showed that the middle of the bounds is no reading. A unit that has stopped is bounded by its reading and by its orders, so the middle hid half of its loss. The same bounds reach to zero for a sound unit whose reading surprises, which raised false alarms. A proof now says how much of each bound only doubts a reading, and `readGapWatts` leaves that out.

| 120 real units, late counters, a tenth to three tenths stop; 24 seeds each | before | after |
| --- | --- | --- |
| plain misses with no alarm of their own, of 118 | 6 | 2 |
| with none at all | 2 | 1 |
| false alarms in the gate's `real-late-counters`, against its stored baseline | 6.6% | 2.9% |
| its misses with no alarm by their deadline, in each run | 0.5 | 0.75 |

The gate's two rows also have other changes since that baseline. On sharp targets, in 540 runs of 40 to 120 units, 3 of 2,687 plain misses had only the pool's alarm. They missed by 1.5 to 1.7 bands, and no readings showed that.

## A reading at the due time

With no dropouts, 2 of 128 such losses still had no alarm at all. The guess was that a loss between two readings cannot be dated. The proofs showed otherwise: in each case the readings were plainly off at every tick but the first.
That tick mixes in readings from before the loss, and it alone kept the target within reach. A `met` never rests on the first half second, for the same reason.

**Rule.** Readings that stay over 1.5 bands away from half a second after the due time are an alarm too.

| | before | after |
| --- | --- | --- |
| 120 real units behind late counters, three tenths stop, seeds 1 to 24: plain misses with no alarm in time, of 88 | 2 | 0 |
| those with no alarm of their own | 3 | 0 |
| the same on 64 fresh seeds with a fifth or three tenths, of 172 (none lacked the pool's alarm) | 4 | 2 |
| delivered targets that an alarm named, of 1,183 in 32 fresh runs of 20 to 120 units | 104 | 104 |

An alarm for every target that is read and still over three bands from proved would have caught the same three. It was not built, since 2 of 48 unproved targets that were no plain miss were that far too.

**Left.** A silent unit can still hide a miss, since no reading shows it.

**Test.** `UnalarmedMissTest.soHasOneOfUnitsThatStopBehindLateCounters` now asks for the alarm of every plain miss.
