# P36: A tiny pool swings with no fault (open)

Found by: a developer of the estimate, in seed 51 of a test of schedules.

**Showed.** Twelve ideal units that had sold 48 kW swung between -21 and +28 kW, with a period of 4 s, for over 11 s. 0.6.0 does so too.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `aTinyOneDoesNotSwingAgainstItsSchedule` in the lab's `EnergyScheduleTest`, expected to fail.
