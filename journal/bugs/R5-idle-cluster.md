# R5: `restore` undid the fleet of an idle cluster

Found by: the outside review of 0.4.0.

**How it showed.** Settings, standings and owners went back to the backup's.

**Cause.** A pool whose head equalled the backup's passed for half restored.

**Fix.** Only blank logs are written to, and the catalog keeps all that it has of a pool with units.

**Test.** `BackupTest.aRestoreLeavesTheFleetOfAnIdleClusterAlone`.

**Cost.** A pool that was given other units before the restore is refused.
