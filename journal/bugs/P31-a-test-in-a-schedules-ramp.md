# P31: A test of a whole pool dropped a schedule's ramp

Found by: a tester of the control room's tools.

**Showed.** Just after a trade had ended, with 49 kW of its ramp left, a test of the whole pool was not refused. Power went to zero at once.

**Cause.** `EnergySchedule.mostWatts` read the steps without their ramps, which begin before them and end after.

**Fix.** It counts the ramps that reach into its span. Lasting and sellable power go by the quarter-hours as traded, as before.

**Cost.** None.

**Test.** `EnergyScheduleTest` in `protocol`.
