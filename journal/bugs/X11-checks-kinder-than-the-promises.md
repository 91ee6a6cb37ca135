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

## What remains

- The excuses of `NoticeChecker`, `StandingChecker`, `StatementChecker` and `SwallowedErrors`. Schedules are compared only at a run's end.
