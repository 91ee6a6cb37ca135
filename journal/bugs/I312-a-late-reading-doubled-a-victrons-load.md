# I312: A Victron with a late reading gave twice its target

Found by: the sweep of 0.8.0.

**Showed.** With the site meter refreshed every second and the battery's power every 3 s, a target of 1.5 kW gave up to 3.3 kW, and at times a charge, 3 of 3. The probe had passed.

**Cause.** Each write worked the house out afresh, as the sum of two readings of different ages. Just after a step that sum holds the step, so it was written twice.

**Fix.** `HousePower` keeps the house. Under a setpoint it moves only as far as no two readings explain that may be of one moment, whichever of them is late. The probe refuses a site whose readings are over 8 s apart.
Waiting until both had settled after the last write would never end, since a pool writes every second or two.

**Test.** `ProfileDriverTest.aSetpointForTheGridCountsNoStepTwiceWhicheverReadingIsLate` and `ProbeTest.aSetpointForTheGridNeedsASiteMeterThatShowsALoad`.

**Cost.** Under a load, a step of the house reaches the setpoint `--settle-ms` later. Meanwhile the inverter holds the grid, and so follows its house by itself.
