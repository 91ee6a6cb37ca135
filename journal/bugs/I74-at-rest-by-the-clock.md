# I74: A pool is at rest by the clock, whatever its power (open)

Found by: a tester of clients' histories.

**Showed.** After a stop, the alarm ended while stuck inverters still reported 60 kW. With no fault, very slow units gave 70 kW after a ramp, with no warning.

**Cause.** `PowerVerdict.isAtRest` asks only whether the time to wind down is over. It then judges nothing.

**Not yet tried.** Go on judging while readings show power outside the band.

**Test.** `ControlRoomTest.aStoppedPoolWhoseUnitsGoOnKeepsItsAlarm`, expected to fail.
