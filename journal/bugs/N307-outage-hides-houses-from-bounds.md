# N307: An outage left the houses out of a statement's bounds

Found by: a tester.

**Showed.** The only node stood still for 24 s, and the houses took 40 kW less. Against the announced baseline the pool gave 0.223 kWh downward, and the day's upper bound was 0.034. The first seconds after the return were settled at 60 kW, where the truth was 20.

**Cause.** The doubt of the houses came only from revisions. A coordinator that had just woken took unread houses to wander only by the forecast's past error.

**Fix.** A declared second with no revision, or whose revision rests on no reading of the last 3 s, is in doubt by the declared power and the sold power together (`Baselines.unreadWatts`). That stands in for the units' ratings, which the pool's own log does not have.

**Tests.** `CorrectionsAreNoTradesTest.declaredSecondsWithNoRevisionAreInDoubtByWhatTheHousesCanDo` and `BaselineHasATimeTest.theRecordDoubtsTheHousesUntilTheyAreReadAfterAnOutage`.

**Cost.** The bounds of such seconds are very wide. The figure between them, which is what is paid, is as before.
