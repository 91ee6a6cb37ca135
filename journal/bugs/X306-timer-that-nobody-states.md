# X306: A kept setpoint that nobody states is delivered twice (open)

Found by: a reading of the manual.

**Shows.** If an inverter keeps its setpoint, and neither its agent nor the fleet's table gives a `revert_ms`, its load is delivered twice once the agent dies. The verdicts are `met`.

**Cause.** A unit that states no time counts as one whose setpoint ends with its hold.

**Not mended yet.** No fix was tried.

**Test.** `KeptSetpointsTest.aTimerThatNobodyStatesGivesNoFalseMet`, marked.
