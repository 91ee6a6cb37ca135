# P9: False reports drew a setpoint of four times the nameplate

**Cause.** Where a unit reports a command that the planner does not have, its setpoint is taken from the report, up to four nameplates. A unit that then falls silent
is told to do what it is presumed to do, and so got that value back.

**Fix.** The claim is cut to the unit's ratings, counted from its baseline. No other setpoint rests on a unit's word.

**Test.** `PlannerTest.aSetpointThatAUnitClaimsIsNotSentBackBeyondItsRatings`. `FalseReportsTest` checks every setpoint of its fuzzed unit too.
