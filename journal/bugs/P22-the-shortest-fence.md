# P22: With the shortest fence, a failover can leave the corridor

Found by: `SubstitutionTest`, after a change of timing.

**Showed.** With `fence_ms` at 500, the coordinator of 1,000 ideal units was paused at each tenth of a second of one target. Power left the corridor at two of the twenty moments
at 6b0ec3d9, for 1.0 and 0.5 s. It does at one now, for 0.6 s, with the planner from before and after [its passes](../decisions/vector-passes.md).

**Cause.** Not traced.

**Now.** A window that short [follows the links](../decisions/fence-window.md), and a successor's is whole for its first 10 s. None of 60 failovers on three seeds left the corridor, where 3 of 20 had at 2d473e5c.
The planner changed meanwhile too, and an earlier one still failed with the new window. So the credit is not sure.

**Test.** `SubstitutionTest.soTheyDoWithTheShortestAtEveryMoment`.
