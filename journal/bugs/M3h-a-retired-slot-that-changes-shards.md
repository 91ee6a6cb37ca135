# M3h: A retired slot that had changed shards took a later slot's records

Found by: a tester of the fix of M3d, by reading.

**Showed.** In a test that holds a split half way. A unit returns in a shard that already steers, and falls silent with records. An heir takes its retired slot over, and the unit then reports there.
Five of the new slot's records were stored under both slots. None was lost.
A tester of the core then found the same path after a split under a standing target of zero, where 4 to 20 records a pool were unmatched and their commands `unheard`.

**Cause.** An heir knows nothing of commands up to its `after_epoch`, so M3d's guard let those records through to the parent. The parent knows the slot's last stamp, but did not ask.

**Fix.** A log takes no handed record from after a slot's end, if it was reported in a retired slot (`RecordRouter.takeHanded`, and [M3i](M3i-a-slot-that-was-never-used.md)). The heir tells such a unit its present slot, and takes off no load that it reports, since that zero would be one more record of the wrong slot.

**Tests.** `RecordsOfAFormerSlotTest.norOnceAnHeirHasTakenItOver` and `norAfterASplitUnderAStandingTargetOfZero`, which also needs [M3f](M3f-two-slots-in-a-first-split.md)'s epoch at a handover.
