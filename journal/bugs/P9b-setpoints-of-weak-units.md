# P9b: A weak unit got a setpoint beyond its rating

Found by: the author of the fix of P1e.

**Showed.** In a pool at its limit, setpoints were up to 12% beyond their units' ratings. After a rating was lowered to 5.1 kW, a sound but slow unit was sent 5.6 kW, and could deliver it.

**Cause.** A setpoint is the wanted power over the unit's learned gain, and only the wanted power was held to the rating. A slow unit can be taken for weak.

**Fix.** A unit that states a limit above its rating gets no setpoint beyond that rating. So no unit's power can pass it. The rest of what it states still counts against a `short`.

**Test.** `AmendedUnitsTest.noSetpointIsRenewedBeyondALoweredRating`.

**Later.** A unit whose own limit is no higher than its rating was still sent a tenth more. It now gets 1.1% more at most (`norIsOneSentBeyondARatingThatStays`). With no such slack, every unit that had not been learned lost 1% of its usable power.
A weak unit at its limit gives about 9% less. Over ten seeds the gate's `real-tight-outage` went from 92.1 to 90.7% delivered, and `loss-in-a-tight-fleet` from 92.9 to 92.6%.

**Tried, and undone.** Holding every unit's setpoint to its rating, and 1.1% more. That takes 9% off each weak unit, and tight pools need it: one missed two targets in a short silence that it rides out now,
and another was off its target for 3.9 s after a trip (`LossTest`).

Tried again after later changes to the planner, the same cap passed those two cases and the marked test. The other lab tests and those of pay were not run with it, and it takes the same 9%, so it is still not in.

**Cost.** A weak unit that states more than its rating has that much less usable power.

**The last 1.1%.** Taking that slack out of usable power had a new pool state 1% too little. So it stays there, and each setpoint is cut to the rating as it is made (`Leeway`, and `Outreach` for silent units).
A weak unit at its limit gives 1.1% less. Test: `notEvenByOnePercent`.
