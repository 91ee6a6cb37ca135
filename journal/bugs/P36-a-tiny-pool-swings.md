# P36: A tiny pool swings with no fault

Found by: a developer of the estimate, in seed 51 of a test of schedules.

**Showed.** Twelve ideal units that had sold 48 kW swung between -21 and +28 kW, with a period of 4 s, for over 11 s. 0.6.0 does so too.

**Cause.** At an aim of zero, nothing bounded the load with which steering answered an error. What began the swing was not traced.

**Fix.** [The bound on loads](../decisions/a-bound-on-opposed-loads.md), which is under 3% of the sold power there.

**Test.** `aTinyOneDoesNotSwingAgainstItsSchedule` in the lab's `EnergyScheduleTest`. In three of its 400 seeds, slow units are still coming down from the last target in its first 2 s. It excuses that alone.
