# N300: A split was blind to the houses, and then halved the declared baseline

Found by: the sweep of 0.8.0 (verdicts 4, tools 1).

**Showed.** Houses that fell in a split left the pool at 40 kW for 60 for about 48 s, with 19 targets `met`. With no fault at all, the end of a split halved the declared value, and the batteries were up to 80 kW off.

**Cause.** The houses were not read while a pool was being split. The first reading afterwards could still lack the last shard's units, and was weighed by the whole pause.

**Fix.** The houses are read throughout, and a log counts those of the units that it hands over until their heir has them. Units that leave the sums stay counted as they were, in doubt, until they are found again (`HouseCount`).

**Tests.** `BaselineHasATimeTest.housesAreFollowedThroughASplit`, `aSplitChangesNoDeclaredBaseline` and `housesBetweenTwoLogsAreStillRead`, and `HouseForecastTest.unitsBetweenTwoLogsStayInTheForecast`.

**Cost.** A shard's houses are not read for the few seconds in which its units connect to it, and those of slow units for all of its handover. Targets then have an alarm if that doubt passes the band. [The decision](../decisions/baseline-has-a-time.md) has the figures.
