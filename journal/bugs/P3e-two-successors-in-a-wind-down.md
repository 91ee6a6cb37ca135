# P3e: Power strayed when a second coordinator was lost in a wind-down (now a figure)

Found by: a tester of the fix of P3c.

**Showed.** A schedule of 60% of what was sold ends, and two coordinators are killed 5 and 9 s later. Pools of 240 real units strayed by up to 10% of what was sold, for about 4 s. With no kill it is under 1%.

**Cause.** The second successor had restarted 3 s before. Its forecast was 50 kW off, and it steered against that. Any replica that starts under load had these three faults.

| fault | fix |
| --- | --- |
| A unit that got a command before its first report was taken for asleep, and so for giving nothing for 20 s. | A command says nothing of a pause until the unit has been heard. |
| A late meter's first reading is older than the first known command. The setpoint before that was taken for zero. | It is taken for what that reading shows (`SentCommands.presumeEarlier`). |
| A slow reporter that had not been heard yet counted as zero, though it had just been sent a load. | It is taken to follow that load (`Absentees.presumeUnheard`). |

The mean stray fell from 5.2 to 0.9% of what was sold, and the worst of 24 runs is 1.8%.

**Cost.** A unit that trips before a new replica has heard it is counted on until its hold ends.

**Test.** `EnergyScheduleTest.andLittleWhenTwoCoordinatorsAreLostMeanwhile`.

**Still open.** 6 of those 24 runs stray by over 1% (`norWhenTwoCoordinatorsAreLostMeanwhile`, expected to fail). A restarted successor takes the quick units' command budget for spent, and knows only the newest of the commands that it missed.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
