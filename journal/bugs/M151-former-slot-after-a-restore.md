# M151: After a restore, a retired slot took the records of its unit's later slot

Found by: `WholeNodeTest`, seed 162 on 3cf81193.

**Showed.** A unit had had three slots, and held a record of the second through a restore. It then reported in its first. The record got its receipt and stood in `unmatched.csv`, and its command stayed `unheard`.

**Cause.** The guard of [M3d](M3d-told-its-former-slot.md) leaves out the epochs that a restore brought, since a restored log does not know when a slot ended. So the first slot stored the record. That gap is older than this release.
Which replica named the first slot was not traced. The protocol allows it.

**Fix.** A retired slot takes no report with records of those epochs if its log has a later slot of that unit and maker (`PoolState.hasRecordsForLaterSlot`). The unit is told its present slot, which passes each record back to the slot of its command ([M3b](M3b-new-slot-and-restore.md)).

**Test.** `RecordsOfAnEarlierSlotTest.alsoIfItReportsInItsFormerSlotAfterARestore`, and the seed.

**Cost.** Such a unit's records wait until it is told its slot, which takes up to 5 s.

**Left.** If all later slots are in other shards, the log cannot tell the unit from one that has left for good. It still takes the record, which is then listed as unmatched and not paid. No seed has shown that.
