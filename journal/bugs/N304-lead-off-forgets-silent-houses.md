# N304: With the lead turned off, silent houses vanished

Found by: the sweep of 0.8.0 (verdicts 8).

**Showed.** Six units fell silent while declared values still held. The pool gave 72 kW for 60, and 13 targets were `met`.

**Cause.** A planner told the baselines of silent units only while the lead was above 0.

**Fix.** It always tells them.

**Tests.** `BaselineHasATimeTest.silentHousesCountWhileDeclaredValuesOutlastTheLead`.

**Cost.** Every pool's figures have some dozens of bytes more, and its count of units a few more sums each second. That was not timed.
