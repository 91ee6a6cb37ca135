# S3b: An inverter that refused its release was steered again on its old baseline

Found by: a developer who tried to break fixes that others had made.

**Showed.** On real processes, such an inverter was billed 8.9 Wh up for a true 3.6 up and 9.7 down, and two targets were falsely met. Earlier runs of the same scene were right.

**Cause.** It follows its last setpoint until its timer ends that, up to 10 s later. So a rest that the pool gives it can be too short for a new baseline, and a change of the house is [then unseen](S5-house-and-sun.md).
The failed run kept no trace of its writes. It had 23 refused releases for the usual 15, which fits, and the test shows this cause.

**Fix.** A refused release makes the baseline stale. The unit is withdrawn until it has been under its own control long enough.

**Test.** `TrueDeliveryTest.aRefusedReleaseDoesNotCostItItsNewBaseline`.

**Cost.** Each refused release withdraws the unit until 7 s after the setpoint has ended.
