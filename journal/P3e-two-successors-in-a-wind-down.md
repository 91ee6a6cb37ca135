# P3e: Power strays when a second coordinator is lost in a wind-down (open)

Found by: a tester of the fix of P3c.

**Showed.** A schedule of 60% of what was sold ends, and two coordinators are killed 5 and 9 s later. In six runs of 240 real units power strayed by 2.7 to 7.2% of what was sold, for about 4 s. With no kill it is under 1%.

**Cause.** Quick and slow units still cancel each other. The second successor restarted 3 s before. In the run that was traced, power was at rest until its first revision, which commanded 187 units and moved the sum of the setpoints by 44 kW.
Power then went 60 kW past zero, and took 3 s to catch. That it had yet to learn which units are slow is likely, and was not shown.

**Not tried.** Having such a successor only renew the setpoints in force, until it has its peers' lessons.

**Test.** `EnergyScheduleTest.norWhenTwoCoordinatorsAreLostMeanwhile`, expected to fail, and its control before it.
