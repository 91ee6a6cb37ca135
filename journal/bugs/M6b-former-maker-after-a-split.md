# M6b: A former maker's records were not stored after a split, a restore or a new slot

Found by: a developer, while fixing or checking related bugs.

**How it showed.** The cloud was refused the unit's slot, and kept its records for good. If the maker changed after the split, the parent's records were stored in the shard, beside no command.

**Cause.** Only the log that saw a change knew the former maker. And the way back to the parent went by the unit's one mark, which the new maker had raised.

**Fix.** The catalog's unit names its former makers, so every log and backup has them. A record that is older than the log or the slot goes the way of late records with its maker's name, and the log that sent the command checks that name.
Each such maker has a mark of its own, so that no other's record passes for its receipt. `HandedRecords` decides for a link and for another log alike.

**Test.** `RecordsOfAFormerMakerTest`.

**Cost.** A restored log does not know when the maker changed, so it takes a former maker's record of any command from before the restore. A change that 0.4.0 made is not known to the catalog. Logs and snapshots have new fields, which 0.4.0 ignores.
