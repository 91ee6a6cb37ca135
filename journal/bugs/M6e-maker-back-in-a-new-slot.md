# M6e: A maker that got a unit back in a new slot lost the records of its first time

Found by: a developer who tried to break fixes that others had made.

**Showed.** The random orders of [M6d](M6d-given-back-across-logs.md), now with new slots and real commands. 20 of 2,400 lost a record that had its receipt.
In 5 more, a unit's own journal came through the maker that had it back, and was never stored.

**Causes.**
- A log took all of its own epochs for times whose maker it knew. For a new slot it does not, so the old records were judged by the mark of the maker between.
- The former slot's log did not know that the maker had the unit again, and refused the records of other makers' commands.

**Fix.** Records from before a slot's first command keep their maker's name, as those from before a split or a restore do. That the maker has a later slot goes with them, in the new optional field `LateRecords.has_later_slot`.

**Tests.** `RecordsOfAFormerMakerTest.aMakerThatGetsTheUnitBackInANewSlot*`. 2,400 orders of makers, slots, splits, a restore and hand-ins then lost and doubled nothing.
After a restore, a shard that was split stores its late records only with the pool's next revision, so those orders end with a target.

**Cost.** None.
