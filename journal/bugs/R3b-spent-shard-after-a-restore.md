# R3b: After a restore, units that owed a record to a shard that had been split were never paid again

Found by: a developer, while fixing or checking related bugs.

**How it showed.** In `KilledBackupTest`, a pool of two shards was backed up as it split into four, and restored. Its units were steered, but none of their records was stored, old or new.

**Cause.** A log stores no record beyond its newest revision, and a restored log has none until it gets a share. A shard that has handed all its units on never gets one.
A receipt covers all earlier records, so the unit's later ones waited too, until its journal was full. A unit that was offline through a finished split met the same.

**Fix.** A shard that is given a record says so if it has no revision since a restore. If it is spent, the coordinator grants it 0 W until it has one. It commands nothing, so no answer or fence waits for it.

**What failed.** At first every spent shard asked, with a record or without. `RestoreTest.everyShardIsObeyedAgain` found their needless rows.

Letting it store records without a revision was weighed. Those of lost commands would then lie in no period.

**Test.** `RecordsOfAFormerMakerTest.theyReachAShardThatWasSplitBeforeARestore`, and the two after it.

**Cost.** A record that reaches such a shard while the pool rests stays with its unit until the next target. A few rows of 0 kW for each such shard in `revisions.csv`. `ShardNews` has a new field, which 0.4.0 ignores.
