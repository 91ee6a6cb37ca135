# N233: Lowering `keep_target_ms` raised an alarm at once

Found by: the audit, in `answers`, seed 17009.

**Showed.** The keep was lowered under a target that had stood for 57 s. At that instant an alarm said that the pool had wound down, and that its units went on.

**Cause.** Rest goes by the target's age, by which the ramp and the time after it were long over. Power had had no time to fall.

**Rule.** A pool is not judged as at rest within a deadline of following a target.

**Cost.** None elsewhere, since any other rest begins later. In ten lab runs of 150 units at 420 kW, all had the alarm before. Three have it now, after 4 s, when 25 to 47 kW still flowed.

**Test.** `LoweredKeepTest`.
