# P3: Power strays as a pool winds down

**Open.** On a sharp signal, power leaves the span from the last target to zero by 1.4 to 2.8% of what was sold, 15 to 23 s after that target.

**Cause.** Most likely tiers that are still loaded against each other. `WindDown` tapers them by the clock, and catches nothing in its last second. The 7 to 8% with late commands came from [P1](P1-substitute-wave.md).

**Tried.** A longer settling time, and shedding sooner. Neither brought all scenes under 1%. Releasing when the opposed load is gone, which also changes when the coordinator rests, has not been built.

**Test.** `StrayPowerTest`, expected to fail.
