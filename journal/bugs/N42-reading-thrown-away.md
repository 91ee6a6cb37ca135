# N42: A true reading that no command explained was thrown away

Found by: a tester of the verdicts of 0.6.0.

**Showed.** One battery of twelve charged by itself with 8 kW, or stayed at 5 kW after a gap in its readings. Power was 8 to 13 bands off for over a minute,
with no alarm or one that flapped. Point 101 showed the target, with good quality.

**Cause.** The estimate believed the forecast in place of a reading that it had set aside. Live delivery left the unit out, and was marked only by a count of units.

**Fix.** Such readings add up to the pool's `Stray`, for each direction. The pool is off track if it would miss with either, and the notice has that size.
The series and points 101 to 103 are marked while the units that they leave out may give over a band. See [the decision](../decisions/unasked-power.md), which has the cost.

**Tests.** `UnaskedPowerTest.powerOfAUnitsOwnIsMadeUpForOrHasAnAlarm` (6 of 6 failed), `LiveDeliveryTest.itIsMarkedByThePowerThatItLeavesOutHoweverFewTheUnits`, `UnaskedPowerIsToldTest`.
