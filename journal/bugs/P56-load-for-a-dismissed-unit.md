# P56: A suspended unit was sent a small load

Found by: a tester of histories.

**Showed.** Two to four of 100 units that were suspended or retired got setpoints of up to 195 W, up to 0.75 s after the confirmation.

**Cause.** A load within 3% of nameplate beyond a unit's usable power waited for its renewal, and was lowered in steps meanwhile.

**Fix.** Any load on a unit that is not active is due at once, and goes to zero. No cost was seen.

**Test.** `AmendedUnitsTest.aSuspendedUnitIsSentNoLoadHoweverSmallItsLastWas`.
