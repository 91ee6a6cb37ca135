# N48: Live delivery is too high after a fall (open)

Found by: a tester of the verdicts of 0.6.0.

**Showed.** 39 s after a target fell, 600 real units showed 357 kW with good quality, for a true 240.

**Cause.** `Headcount` adds each unit's newest reading, whatever time it describes. Quick units charge against slow ones, whose readings are seconds older.

**Not tried yet.** Sum the readings of one instant, as the proof does.

**Test.** `LiveDeliveryTest.afterAFallItIsAPowerThatThePoolHasLatelyHad`.
