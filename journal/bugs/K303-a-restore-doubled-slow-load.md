# K303: A restore doubled the load that slow units kept

**Found.** The sweep of 0.8.0.

**Showed.** Slow units carried 120 kW, their agents died, and the cluster was restored. The pool gave 242 kW to the end of the run.

**Cause.** A restored log bounded such units by their ratings, but steered only by a row, which it lacked.

**Fix.** Until a report, a command or a lesson shows a slow unit's setpoint, the pool steers by its bound in the aim's direction, whether that is a row's or its rating. Like any silent load it counts toward the aim and no further.

**Test.** `PresumedLoadTest.aRestoredLogCountsUnheardSlowUnitsTowardTheAimForTheirWholeTime`.

**Cost.** A restored pool lacks the ratings of the slow units that it has not heard, for their whole time. A first attempt scaled the guess down to the aim. Slow units that answered then kept their load beside it (`SlowUnitsTest.aSuccessorKnowsOfALoadThatADeadAgentHasLeft`).
