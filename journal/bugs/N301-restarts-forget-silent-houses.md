# N301: Restarts forgot the houses of silent units

Found by: the sweep of 0.8.0 (verdicts 5).

**Showed.** A maker was silent, and the nodes were restarted one at a time. The pool then gave 76 kW for 60, and 17 targets were `met`.

**Cause.** Those baselines were only in memory. A unit that a process had never heard counted as zero, with no doubt.

**Fix.** A new process takes what its sums lack from the last declared value, in doubt. A unit that no leader has heard is in doubt by what the other houses do. Both doubts fade over an hour, as a silent unit's does.

**Tests.** `BaselineHasATimeTest.silentHousesOutlastARestartOfAllNodes`, `andRestartsOfOneNodeAtATime` and `theHouseOfAUnitThatNoLeaderHasHeardIsNotZero`.

**Cost.** A pool with many enrolled units that never connect has fewer `met` for up to an hour after their enrolment, or after a restart.
