# N64: Orders were told by term, and not by the log

Found by: a tester of a running cluster's history.

**Showed.** A resume that a successor committed gave no `operator_silent`. A manual order gave a new `overridden` with each coordinator, under another epoch.

**Cause.** A new coordinator guessed what its predecessor had told: always a resume, and never an override.

**Fix.** `PoolState` knows whether a notice of the newest order is in the log, and a coordinator tells of it unless one is.

**Cost.** A new field in the pool's snapshot. In an earlier release's, the order counts as told. A notice that was streamed, and lost before the log had it, is told again.

**Tests.** `aResumeThatASuccessorCommitsIsTold` and `noSuccessorTellsOfAManualTargetAgain` in `ControlRoomOrdersTest`.
