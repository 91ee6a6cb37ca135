# N3i: A lookout's alarm could have the key of a replica's

Found by: a tester of the fix of N3f, by reading.

**Showed.** In a test. Both numbered an alarm for epoch 0 by the wall clock, so of two in the same 250 ms a client dropped one. A replica's can say more, such as the size of a schedule's step.

**Fix.** No notice of epoch 0 is ever marked, so a lookout takes the numbers that marked ones would have.

**Test.** `AReplicaThatCannotJudgeSaysSoTest.itsAlarmForEpochZeroNeverHasTheKeyOfALookouts`.

**Cost.** None: only the numbers of a lookout's alarms changed.
