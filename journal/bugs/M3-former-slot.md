# M3: Records that got their receipt vanished if the unit had a new slot

Found by: the outside review of 0.4.0.

**Showed.** A unit that was retired and enrolled again handed in 23 records. They were in no table, and their commands stayed `unheard`.

**Cause.** A record was stored under the slot that reported it, and joined by slot. `unmatched.csv` looked only in the gaps that a restore leaves.

**Fix.** The catalog gives a returning unit its `former_slot`, and a log notes the stamp of its first command to the new one (`Reenrolments`). `RecordRouter` passes older records to the former slot, in whichever shard, by the way that a split already used. The receipt waits for that. `unmatched.csv` now lists every record without a command, which also shows those that earlier releases stored.

**Test.** `RecordsOfAnEarlierSlotTest`, `RecordsOfAFormerSlotTest` with shards, and `MembershipTest.aUnitThatComesBack*`.

**Left.** Records are only listed as unmatched, and not paid, if they were stored before this release. A restore in between is [M3b](M3b-new-slot-and-restore.md).

**Tried.** Steering the new slot at once. Two shards number one epoch's revisions apart, so under a standing target its first command could have a lower stamp than the old records, and after a reboot its records were receipted unstored. The unit is now first steered when it has handed in everything, and the log's stamps have passed those.

**Cost.** A returning unit is steered a second or two later, and in another shard perhaps only from the next epoch. `unmatched.csv` reads the blocks of its period. A snapshot has about 20 bytes for each such slot, in a field that 0.4.0 ignores.
