# M3i: A record never got past a slot that its unit had not used

Found by: a tester of the fix of M3h.

**Showed.** A unit lost power with a record, and got a new slot twice while its pool rested. Once it was back, that record was never stored, and the unit was never steered.

**Cause.** M3h's fix dropped each handed record whose stamp lay beyond a retired slot's end. Shards number revisions apart, so the first slot's record lay beyond the end of the second, which had never had a command.
M3d's guard did the same to a unit that was retired for good in such a slot.

**Fix.** A slot that never had a command passes all records back to the one before. And a record that comes from a unit's present slot is never dropped (`LateRecords.from_retired_slot`).
M3h's fix also left such a later slot's records counted in `unstored_units` for good. A retired slot now counts only records that it can place.

**Tests.** `RecordsOfAFormerSlotTest.aRecordGetsPastASlotThatTheUnitNeverUsed`, and `norOnceAnHeirHasTakenItOver` for the count.

**Cost.** One field between logs, which 0.4.0 ignores.
