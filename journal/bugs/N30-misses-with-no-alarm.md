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

**Cause.** In three seeds of a pool of 12 units, the estimate itself was on track, so the judge held nothing back. The misses in the table were not traced.

**Test.** `UnalarmedMissTest` is expected to fail. The audit's `3s` checks the same on real processes.
