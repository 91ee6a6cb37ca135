# N10f: `short` for a target that was reached once limits rose

**Showed.** In two sweeps of 50,000 targets, 53 that were beyond a derated or withdrawn fleet got `short` at once. The fault ended within their deadline, and they were reached.

**Cause.** The limits of the moment were taken to last until the deadline.

**Fix.** If the units have ever stated enough, the target is `unconfirmed` at once, with the same size and cause, and `short` at its last call if it is still beyond them. None of the 53 is left, and a sweep of 50,000 targets on new seeds had no `short` for a reached target, no false `met`, no silent miss and no untold lapse.

**Test.** `FalseShortTest.aLimitThatHasFallenMayBeLiftedInTime`.

**Still open.** A coordinator that has only ever judged the low limits says `short` at once (`soMayOneThatFellBeforeAFailover`, expected to fail). Nameplates would tell, and shards do not pass them on.
A limit that rises in the last 0.35 s cannot be foreseen.

**Cost.** Such a `short` comes after 3.65 s, and follows an `unconfirmed`.
