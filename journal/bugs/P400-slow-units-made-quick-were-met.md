# P400: Open targets were `met` once a table made the slow units quick

Found by: a tester, on real processes. 0.8.0 has it too.

**Showed.** Ten slow units fell silent under 70 kW, and their load ended. The desk then made them quick. Ten of the eleven open targets were `met`, with the pool at 0 kW.

**Cause.** Beside slow units, the quick units' planner is aimed at what those leave of each target, here nothing. With no slow unit left, `MixedPlanner` passed every question to that planner, which rightly found its own part met.
The proof also lost the past of the former slow units, unless they had a timer.

**Fix.** A target that was aimed beside slow units is judged as a whole for good, and so is the corridor for two deadlines. `FormerSlowUnits` keeps their bounds in the proof for the 16 s that it reaches back, which also serves a pool with shards.

**Test.** `SlowUnitsMadeQuickTest`. The tester's script then had no false `met` in 11 targets.

**Cost.** For 16 s after such a change, the load that those units may have had is doubt, and they count in `unheard_kw`.
