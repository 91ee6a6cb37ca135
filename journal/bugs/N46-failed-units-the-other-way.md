# N46: Units that followed nothing were offered the other way

Found by: a tester of the verdicts of 0.6.0.

**Showed.** 30 units ignored an upward target for a minute. Downward the pool was `covered` with 233 kW, and took none of 125.

**Cause.** A ceiling has one direction, which is right only for an empty or full battery.

**Fix.** A unit that has shown nothing one way, with no reason in its charge or limit, counts in no figure of the other way until it has moved. Steering still tries it.

**Cost.** A battery that is empty behind a frozen charge reading is not offered downward until it has charged.

**Test.** `OfferedPowerTest.unitsThatFollowNothingAreNotOfferedTheOtherWayUntilTheyMove`.
