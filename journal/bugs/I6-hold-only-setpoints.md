# I6: With `hold`, a master that only read fought an HTTP operator

Found by: the outside review of 0.4.0.

**How it showed.** 2 of 20 HTTP targets got 409, and the last one was held for good.

**Cause.** A connection repeated whatever target was last.

**Fix.** The log marks a target that came over HTTP, and no connection repeats that.

**Tests.** `HoldTest.aTargetThatCameOverHttpIsNotHeld`, and on real nodes `MasterFailoverTest.aTargetThatCameOverHttpRunsOut...`.

**Open.** A target that passed through a node of 0.4.0 has no mark, and is held whichever way it came. Its entry is the same as a master's setpoint, which must be held (I6b), so nothing can tell them apart.
`HoldTest.aTargetThatCameOverHttpIsNotHeldUnderTheReleaseBefore` shows it.
