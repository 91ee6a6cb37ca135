# P9: False reports drew a setpoint of four times the nameplate

Found by: the outside review of 0.4.0.

**Cause.** Where a unit reports a command that the planner does not have, its setpoint is taken from the report, up to four nameplates. A unit that then falls silent
is told to do what it is presumed to do, and so got that value back.

**Fix.** The claim is cut to the unit's ratings, counted from its baseline. No other setpoint rests on a unit's word.

**Test.** `PlannerTest.aSetpointThatAUnitClaimsIsNotSentBackBeyondItsRatings`. `FalseReportsTest` checks every setpoint of its fuzzed unit too.

**Cost.** None was seen for this fix: it changes only a setpoint that a false report has claimed.

Counting on standing orders ([P1](P1-substitute-wave.md), [P4b](P4b-units-that-follow-again.md)) costs this, in targets delivered in the lab:

| runs | before | after |
| --- | --- | --- |
| all families, 600 units in 2 pools, one seed | 95.03% | 94.98% |
| of those, `stalls-down` | 97.3% | 89.1% |
| `stalls-up` | 100% | 97.3% |
| `real-outages` | 95.5% | 90.0% |
| `real-three-failures` | 86.4% | 80.9% |
| `calm` and `real-calm` on RegD, 3,000 units in 3 pools, 3 seeds | 100% | 100% |
| `real-three-failures`, the same | 95.8% | 95.4% |
| 15% of 500 real units stop following for good, 8 runs of 50 s | 85.0% | 82.5% |
| 60% of 300 units 1.2 s late, runs of 36 s | 89.9% | 88.5% |
| the same, 1.6 s late | 46.6% | 62.2% |
| 2.5 s late | 59.6% | 50.6% |
| only their reports 1.5 s late | 98.6% | 88.5% |
| 60% of 300 real units 1.3 s late, runs of 44 s | 88.2% | 80.9% |

No other family lost over two points. The last five rows are of 16 seeds before, and the first 12 of those after. `real-three-failures` on RegD is outside the corridor for up to 6.2 s, where it was 4.6 s.
