# M11d: After a split under a target of zero, the last shard kept no availability

Found by: a tester of the fix of M11c.

**Showed.** A pool was split in two while one target of zero stood. The next minute had 21 of 42 rows, and a restart lost the others for good.

**Cause.** An heir makes revisions only from a new epoch on, and none began for it under a target of zero. Its roll calls then had no revision to be filed under, and waited in memory.

**Fix.** That epoch begins under a target of zero too, until it runs out. A pool with no target keeps no minutes in any log.

**Test.** `RecordsOfAFormerSlotTest.theLastHeirMakesRevisionsUnderATargetOfZeroToo`.

**Cost.** One more `carried_on` epoch for each such heir.
