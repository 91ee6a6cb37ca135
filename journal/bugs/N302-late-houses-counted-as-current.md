# N302: Late readings of the houses counted as current

Found by: the sweep of 0.8.0 (verdicts 6).

**Showed.** Beside slow units whose houses fell by 18 kW, 27 of 33 targets were `met` at 132 kW for 150. Behind meters that were 8 s late, two were `met` at 48 kW for 60.

**Cause.** `BaselineDrift` took every baseline to be at most 1 s old.

**Fix.** `HouseTally` dates each baseline. A `met` waits for the readings of its instant, or allows for the houses that have none. Houses whose readings are over 20 s old are always in doubt.

**Tests.** `BaselineHasATimeTest.aVerdictWaitsForTheHousesBehindLateMeters` and `housesThatAreReadMinutesApartAreInDoubt`.

**Cost.** `met` comes later, and less often. With a lead, a pool whose slow units' houses pass the band has no `met`, and a standing alarm. [The decision](../decisions/baseline-has-a-time.md) has the figures.
