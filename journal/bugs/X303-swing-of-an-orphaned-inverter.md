# X303: The swing of an inverter that outlives its agent is in no bound

Found by: the sweep of 0.8.0.

**Showed.** An inverter that overshoots as it reverts, after its agent has died, can charge more than the upper bound allows. That was 0.7 to 1.3 Wh for an owner over four deaths, and the pool's bound failed too.

**Cause.** `Gaps.passOpenUntil` and `UnitDoubt.brokeOff` allow energy only in the setpoint's direction, though an unseen fall may pass zero.

**Fix.** The rule of [X300](X300-kept-setpoint-and-a-moving-house.md): an open load reaches both ways, until its timer has passed and the inverter has fallen.

**Test.** `UncountedEnergyTest.anInverterThatOutlivesItsAgentMaySwingPastZero`.
