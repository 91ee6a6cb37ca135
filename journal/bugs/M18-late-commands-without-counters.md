# M18: Late commands and agents without counters (open)

Found by: `StatedEnergyTest`, whose seed began to show it after a change to the planner.

**Showed.** Half of 120 units get their commands 1.8 s late for a third of the time, and their agents send no counters. The pool's figure should be within 0.5% of the truth.
Over twelve seeds, 0.5.0 missed that once (0.55%), and e2479225 twice (0.61 and 0.80%). Twelve seeds cannot tell whether it has become worse.

**Cause.** Not traced. With no counters, the time at which a late command took effect is modelled.

**Test.** The test keeps its seed and limit, and is expected to fail. Another holds the same run to 1%.
