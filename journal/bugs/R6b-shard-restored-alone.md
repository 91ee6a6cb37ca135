# R6b: A shard that was restored alone stopped its pool's backups

Found by: a developer, while fixing or checking related bugs.

**How it showed.** The shard went back to an older backup, and its pool's chain vouched for the segments that were lost. Checkpoints named them, and exports, proofs and backups failed until the shard had overtaken that number.

**Cause.** The coordinator only ever noted a higher head. That was taken for a rule of the format, which has none such.

**Fix.** A shard's answer says whether its log was restored. If so, and it lacks the noted head, the request names that head as lost, and the next segment notes the true one (`ShardNotes`). `restore` asks for that at once. A shard that is behind without a restore still fails the backup.

Ordering heads by their log's leap was weighed: a node of 0.4.0 answers without one, and its newer segments would have been passed over.

**Test.** `BackupTest.aPoolIsBackedUpThoughOneShardWentBackToAnOlderBackup` and `aPoolIsBackedUpThoughOneShardWasGivenUp`.

**Cost.** A query `as_of` a segment that vouches for lost ones fails for good, and so does a checkpoint from that time. No stored format changes.
