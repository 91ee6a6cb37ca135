# S305: A grid limit and the unfenced power were passed after units came or went

Found by: the sweep of 0.8.0 (verdicts 3, cases A, B and D).

**Showed.** An area stood at its limit of 60 kW. Loaded slow units were suspended, or quick ones enrolled beside them, and it gave 84 to 89 kW for over half a minute. An enrolment put 81 kW under an `unfenced_kw` of 60 for good. In the lab a limit of 100 kW reached 197 kW, and a tested group took it to 162.

**Cause.** Each planner of a log took its share by its ratings the moment that those changed, and none saw another's load. Slow units had a fixed part each, and did not even see each other's.

**Fix.** Each planner is told the `Occupancy` of the others, and leaves them what they hold beyond their share. Slow units get their quotas from the same `Quotas` as quick ones, which grow only into room that no possible load occupies. See [the decision](../decisions/one-gate.md).

**Test.** `SharesOfPlannersTest`, on quick, slow and mixed pools.

**Cost.** A slow unit's room goes to others only when a reading or its timer has ruled its load out, which takes 80 s or more. Meanwhile the area gives less than it may.
