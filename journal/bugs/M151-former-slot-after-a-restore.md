# M151: After a restore, a retired slot took the records of its unit's later slot

Found by: `WholeNodeTest`, seed 162 on 3cf81193.

**Showed.** A unit had had three slots, and held a record of the second through a restore. It then reported in its first. The record got its receipt and stood in `unmatched.csv`, and its command stayed `unheard`.

**Cause.** The guard of [M3d](M3d-told-its-former-slot.md) leaves out the epochs that a restore brought, since a restored log does not know when a slot ended. So the first slot stored the record. That gap is older than this release.
Which replica named the first slot was not traced. The protocol allows it.

**Fix.** A retired slot takes no report with records of those epochs if its log has a later slot of that unit and maker (`PoolState.hasRecordsForLaterSlot`). The unit is told its present slot, which passes each record back to the slot of its command ([M3b](M3b-new-slot-and-restore.md)).

**Test.** `RecordsOfAnEarlierSlotTest.alsoIfItReportsInItsFormerSlotAfterARestore`, and the seed.

**Cost.** Such a unit's records wait until it is told its slot, which takes up to 5 s.

## A later slot in another shard

**Showed.** By reading, and then in `RecordsOfAFormerSlotTest.alsoAfterARestore`. If all later slots were in other shards, the log could not tell the unit from one that has left for good. It took the record, which was then listed as unmatched and not paid.
So did a retired slot that had a former slot itself, or that a split had passed to an heir: the first fix left those out.

**Fix.** The catalog marks a slot `has_later_slot` as it enrols the next, and a restore marks those of earlier releases. A marked slot takes no report with records of restored epochs, wherever the later slot is.

**Not chosen.** Asking the restored segments whether the slot had that command. A "no" also fits a command that the restore lost, whose record must be stored and get its receipt.
