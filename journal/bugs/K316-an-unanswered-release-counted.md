# K316: A slow unit's release counted, though its agent had died

**Found.** `TransitionsUnderLastingLoadTest`, seed 41.

**Showed.** Slow units' agents died under 22 kW. Before they were missed, a successor moved their load to others. The pool gave 92 kW for 70, with an alarm, until the timers ran out.

**Cause.** The guess of a slow unit followed each command as it left. Only the bounds waited for the agent's answer.

**Fix.** When a unit falls silent with a command unanswered, the guess takes back a change that lowered its load.

**Test.** `FirstSlowReportTest.aReleaseThatItsAgentNeverAnswersTakesNothingOff`.

**Cost.** If the release did arrive, the pool lacks that power until the unit is heard or its timer has run out.
