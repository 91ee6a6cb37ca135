# N10f: `short` for a target that was reached once limits rose

Found by: a developer who tried to break fixes that others had made.

**Showed.** In two sweeps of 50,000 targets, 53 that were beyond a derated or withdrawn fleet got `short` at once. The fault ended within their deadline, and they were reached.

**Cause.** The limits of the moment were taken to last until the deadline.

**Fix.** A target within the units' nameplates is `unconfirmed` at once, with the same size and cause, and `short` at its last call if it is still beyond their limits. Shards pass the nameplates' sum on.
One of 0.4.0 does not, and its pool always waits for the last call. A sweep of 50,000 targets on new seeds had no `short` for a reached target.

**Tried.** Going by the most that the units had ever stated left a coordinator that took over during a derate saying `short` at once.

**Tests.** `FalseShortTest.aLimitThatHasFallenMayBeLiftedInTime`, `soMayOneThatFellBeforeAFailover`.

**Limit.** A limit that rises in the last 0.35 s cannot be foreseen.

**Cost.** Such a `short` comes after 3.65 s, and follows an `unconfirmed`. So does one for batteries that are too empty or too full.
