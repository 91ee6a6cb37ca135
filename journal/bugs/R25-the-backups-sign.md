# R25: A restored pool read targets by the backup's sign

Found by: the [node world](../decisions/node-world.md), in 1 of about 100 seeds.

**Showed.** `offtake_positive` had changed since the backup, and `restore --pools` was given today's table. The operator went on sending. A target of -22 kW was accepted, recorded and followed as +22 kW.

**Cause.** A pool takes targets as soon as it has its record. The table was applied after the last pool's record, which can take hours.

**Fix.** The table of pools is applied before any record is sent. If it is refused, the restore stops while the pools are still lost.

**What failed.** The first fix sent the table in every run. The world then found a restore that never ended: after a blackout, a pool with shards was half restored, and confirmed no change until it was whole. Why it confirms none was not traced.
Now the table is sent early only if a dry run shows that it changes something, and always once more at the end.

**What is left.** The table of units still comes last, since a unit that the backup lacks must first give up its old slot. Until then a unit that was suspended since the backup can get load. The manual says so.

**Test.** `BackupTest.noTargetIsReadByTheBackupsSignWhileTodaysTableWaits`.
