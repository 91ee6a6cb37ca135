# P306: The gate passed any unasked power that its baseline had

Found by: the sweep of 0.8.0 (Q25, and the list of loosened checks).

**Showed.** `slow-units-alone` was stored with about 100% of unasked power, and passed.

**Causes.** The gate compared only means with the baseline's. And the score took power for unasked 12 s after its target, also in a pool whose deadline is 300 s, where that power is still inside the corridor.

**Fix.** Any run with over 3% fails the gate. Power is late, and not unasked, for the pool's deadline and 8 s, and never for less than 12 s.

**Tests.** `GateTest.soDoesUnaskedPowerOfOverThreePercent`, `PoolScoreTest.powerIsLateAndNotUnaskedUntilEightSecondsAfterALongDeadline`.

**Cost.** None. A pool of slow units steers as before, and still runs minutes behind its target.
