# R20: A split of a lost or just restored log claimed its epochs for the shards

Found by: a tester of upgrades and operations, by reading, and the author of the fix.

**Showed.** In tests. A pool was restored, and split before its first target. Its shards took over "after epoch 0". So they would keep the records that units still hold for the backup's commands, as unmatched, and not hand them to the parent. A split also ran to its end while its parent was lost.

**Cause.** The catalog took the parent's newest epoch from its report, and both such logs report 0.

**Fix.** A shard takes over after the pool's leap at the earliest, and all epochs from before a restore lie below that. A replica reports that its record is lost, and the split waits until it is not.

**Tests.** `BackupTest.aSplitBeforeTheFirstTargetLeavesTheRestoredEpochsWithTheParent`, `ShardingTest.aSplitWaitsForAParentThatIsLost`.

**Cost.** One field in a replica's report, which 0.4.0 ignores. The units of a lost shard that was being split stay unsteered until the restore, as those of any lost shard do.
