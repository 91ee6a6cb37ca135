# L65: The restore of one shard, run again, said that it had left the pool alone

Found by: node seed 515142.

**Showed.** A node crashed just after it had restored a lost shard, so `restore` failed. Each further run failed with "it has a record of its own", though all was back.

**Cause.** Only the pool's own log was asked whether it had been restored from this backup.

**Fix.** Its shards are asked too.

**Test.** `BackupTest.aShardThatIsLostAloneIsRestoredBesideItsPool`.
