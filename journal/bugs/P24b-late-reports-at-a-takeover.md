# P24b: A successor took late reports for fresh ones

Found by: 400 lab runs with a random fault of units and one or two lost leaders, against 5d42f7e7. It was never released.

**Showed.** All reports came 6 s late, and the pool was steered blind, on target. Its leader was lost. Power fell to a tenth, and then passed the next target by 135%.

**Cause.** A planner dates a report by its unit's quickest. A [successor](../decisions/leader-only.md) reads only the last 8 s, in which none was quick. So its units seemed to answer and to lose every command.

**Rule.** Each replica keeps every unit's least clock offset, and marks a report that is over 3 s later than that. A planner dates a unit's first report by that mark. It is on the replica's own clock, so it is no part of the checkpoint.

20 seeds a row, of 150 units, with the leader killed 16 s into the delay. Each cell has the targets missed, and the mean of the runs' overshoots.

| reports late | 5d42f7e7 | b5718366 | d90470e3 with the rule |
| --- | --- | --- | --- |
| all, by 6 s | 34, 1% | 84, 21% | 44, 0% |
| all, by 4 s | 36, 19% | 43, 26% | 40, 21% |
| one maker's, by 4 s | 11, 0% | 24, 1% | 10, 0% |

A delay of 2 s did no harm, so shorter ones are left unmarked. Of 100 other random runs, the rule changed only one, which had a delay of 3 s.

**Cost.** Eight bytes for each unit and for each decoded report. A node that has itself started during the delay still cannot know of it.

**Test.** `SuccessorTest.oneThatHasHeardOnlyLateReportsGoesOnSteeringBlind`.
