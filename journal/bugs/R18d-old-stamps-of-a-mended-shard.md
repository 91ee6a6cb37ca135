# R18d: A shard that was mended under a standing target gave out its old stamps again

Found by: a tester of the operator's tools.

**Showed.** On real nodes, after a vouch or a restore of one shard, while a target or a steady schedule stood. Up to 37 stamps went to the same unit twice, with other setpoints.
Units refused them, and up to 9 were sealed as `applied` with the record of the lost command, which was marked impossible.

**Cause.** A leap raised only the next epoch. A coordinator that had stayed up went on revising the old one, and the shard numbered its revisions on from where its log now ended.

**Fix.** A shard follows no epoch at or below its leap. The coordinator carries such an epoch on as a new one at once.

**Test.** `LeapUnderAStandingTargetTest`.

**Rerun.** The finder's script passes.

**Cost.** One more epoch. A coordinator of 0.4.0 carries nothing on, so under one the shards wait for the next target.
