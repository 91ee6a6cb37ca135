# M7f: A simulated agent read its energy counter at the wrong time

Found by: the author of the fix of S7c.

**Showed.** In two of four runs with slow meters, a sound unit had a record marked `bridged`. That hid in a test which was expected to fail for M7.

**Cause.** The simulator plays an agent's looks at its meter without bringing the battery up to them. A look also read the counter, which was up to 0.1 s old, and could come before the end of a hold that was earlier.
The agent then saw 4 kJ in a millisecond, or its clock go back, and took that for a jump.

**Fix.** A simulated look reads only the power register, after any hold that has ended. True power is the same to the last digit.

**Test.** `CountedEnergyTest.behindMetersThatAreEightSecondsLate`.

**Rejected.** Running the battery up to each look. Its steps then differ, and so does every seeded run.

**Cost.** A simulated unit with a register reads its counter less often, and still every 500 ms.
