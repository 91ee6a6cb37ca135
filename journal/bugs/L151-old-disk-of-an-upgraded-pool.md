# L151: An old disk passed for sound in a pool that came from 0.6.0

Found by: a stress test of 0.7.0, in 4 runs of 4.

**Showed.** A pool of 0.6.0 was upgraded, lost its three disks and was restored. One node then started on its disk from before. It was ready, and served a record without half of the new targets.

**Cause.** [L71](L71-old-disk-after-a-lost-pool.md) marks a second founding only if the catalog has the log's id. It stores none for an earlier release's log that has a record, since a blank successor's id could be taken for it.

**Rule.** A log was founded before if the catalog has its id, or has no place for an id and knows of its record (`LogIds.wasFounded`). Nothing has to be stored first, so this holds for a pool that came from 0.6.0 directly or through 0.7.0.

**Cost.** None. A founding that an earlier release made has no mark, and cannot be given one: its replicas and the old disk look alike. Disks from before such a restore must be emptied by hand.

**Test.** `PlacementTest.aLogWithARecordAndNoId...`, with `RestartRuleTest.aDiskFromBeforeAllWereLost...` for what the mark does.
