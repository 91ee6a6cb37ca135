# M6d: A maker that had a unit twice could still lose the records of its first time

Found by: a developer, while fixing or checking related bugs.

**Showed.** Random orders of targets, changes of maker, splits, a restore and hand-ins, each ending with a check that every record was stored once in the log of its command. About one in a thousand short orders
lost a record that had its receipt. Each gave the unit back to a maker that still held records.

**Causes.**
- A shard that had seen no change of maker took such a cloud for the present maker alone, and the log before it then judged the record by the mark of the maker between.
- A log dropped the maker's name if it fitted its own times, though the command was an earlier log's.
- When such a maker lost the unit again, its mark by name was raised to the unit's, which the maker between had moved.

**Fix.** A record from before a log keeps its maker's name until it reaches the log that sent its command, also if that maker is the present one. A mark by name is set from the unit's only the first time.

**Tests.** `RecordsOfAFormerMakerTest.aMakerThat*`. 2,500 random orders of 6 to 13 steps with three makers then lost and doubled nothing. They had no new slots.

**Cost.** After a split or a restore, a unit that is back with an earlier maker is heard only once its older records are stored.
