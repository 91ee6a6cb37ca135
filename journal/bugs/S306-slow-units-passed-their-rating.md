# S306: Slow units were sent more than their rating

Found by: the sweep of 0.8.0 (design 2 and 3).

**Showed.** Units that were lowered from 10 to 3 kW were sent up to 5.3 kW for minutes. A 10 kW unit that stated a setpoint of 15 kW was sent that, for as long as the run lasted.

**Cause.** A standing setpoint was renewed up to twice the unit's room. A stated one was adopted, logged as possible, and then renewed since the log allowed it. These are P9b and P9 again.

**Fix.** A lowered rating releases a load that is beyond it, and no setpoint is sent beyond the rating, counted from the baseline where that adds room. A stated setpoint that the log did not allow still counts as load, but is never sent. The [gate](../decisions/one-gate.md) checks every planner's setpoints against the ratings. It showed that quick units out of reach were also sent their former setpoints: 8.2 kW after a cut to 0.5. Those are stopped once they pass both ratings together.

**Tests.** `BoundsOfSetpointsTest.noneIsRenewedBeyondALoweredRating`, `notEvenToUnitsThatAreOutOfReach` and `oneThatAUnitStatesIsNotSentBack`.

**Cost.** A unit that states a false setpoint gets no load for a minute.
