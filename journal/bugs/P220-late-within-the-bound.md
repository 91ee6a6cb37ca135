# P220: A first reversal is later than its test allows (open)

Found by: the lab's tests, once the planner [bounded the worst case of its orders](../decisions/worst-case-of-a-move.md).

| case | limit | now | cause |
| --- | --- | --- | --- |
| 120 units that rest for 2 s, at their first reversal | Reached in 4 s | Missed in ten runs of ten, and reached in 6 s | They seem to stand, and their load may not go to others. That used to reach the target in nine runs, and gave 3.7% unasked in one. |
| A maker's reported trip, seed 3 | Under 2.5 s outside the corridor | 2.6 s | Quick units were cut for slow substitutes that came later than forecast. Three seeds of 20 do so, and one with the bound's main parts off. |

**Tried.** Forcing no cut for units that seem to stand, and counting less for prompt meters, won three runs of the first at most. A lean of 0.4 bands for 3 s after a loss left one seed of the second.

The second case passes since [a rise behind a late meter counts its overshoot once](../decisions/worst-case-of-a-move.md#a-makers-outage-in-small-pools), among other changes. Whether that is cause or luck was not traced.

**Tests.** One in `TwinFleetsTest` is expected to fail. Beside it, the twins are compared at a deadline of 6 s, and twelve trips are held to a mean of 1.9 s and a worst of 3.
