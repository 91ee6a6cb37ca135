# N25b: A cut of the keep could bring a false `restored`

Found by: a tester of the fix of [N25](N25-cut-of-a-target-that-ran-out.md).

**Showed.** On real nodes, under a schedule. `keep_target_ms` was lowered under a target that was cut to its award, or dropped. The pool was "back on its target" at 25 of 86 kW.

**Cause.** The new keep put the ramp's end in the past. So a proof of the part that was still followed seemed to come from a deadline after it.

**Fix.** Once a target has run out, a proof ends a warning only if it is also from a deadline after the revision that ended it.

**Test.** `LimitToAwardTest.aCutOfTheKeepBringsNoRestoredUntilADeadlineAfterTheLogEndsTheTarget`.

**Cost.** After such a change, `restored` waits a deadline.
