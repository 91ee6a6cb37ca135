# P9b: A weak unit got a setpoint beyond its rating

Found by: the author of the fix of P1e.

**Showed.** In a pool at its limit, setpoints were up to 12% beyond their units' ratings. After a rating was lowered to 5.1 kW, a sound but slow unit was sent 5.6 kW, and could deliver it.

**Cause.** A setpoint is the wanted power over the unit's learned gain, and only the wanted power was held to the rating. A slow unit can be taken for weak.

**Fix.** A unit's usable power is at most what it gives at a setpoint of its rating, and 1.1% more, which is how well a sound unit's gain is known.
The rest of what it states still counts against a `short`.

**Test.** `AmendedUnitsTest.norIsOneSentBeyondARatingThatStays`, and the test before it.

**Cost.** A unit with a gain of 0.9 has 9% less usable power. A tenth of the simulated fleet is such, so a pool at its limit has about 1% less.
