# P53: A ramp down ran away

Found by: `WindDownTest`, once the bound on opposed loads had changed its run. No release had it.

**Showed.** A pool in a split fell from 24% of its sold power to nothing in 1.5 s, with 4 s of its ramp left.

**Cause.** A target that has run out is followed less what its units lacked. On a ramp, setpoints run ahead of slow units, which also counts as a lack. So each revision cut the ramp, and that made the next lack.

**Fix.** On a ramp, a lack counts only if it is more than the ramp falls in 4 s. What silent units are asked for counts as lacking there.
A first fix counted none there. A tester of the fixes then had power rise from 10 to 130 kW, as units dropped out and returned.

**Tests.** `ReturnDuringARampTest`, `WindDownTest.andSoDoesAPoolThatIsBeingSplit`, and `WhatHasEndedStaysEndedTest.norDoUnitsThatDropOutDuringTheRampAndReturn`.
