# R21: After a restore of the wrong backup had been stopped, the right one was only half restored

Found by: a tester of the operator's tools.

**Showed.** On real nodes. A restore of an older backup was stopped, or failed on a damaged segment. A restore of the newer one then said "Restored", with exit code 0.
A third of its commands were missing, a sold unit had its former owner, and a trade was gone.

**Cause.** A restore took any shard with a record for done, and any pool with units for no older than the backup. Neither holds if an earlier restore put them there.

**Fix.** The catalog keeps the time of the backup that filled a pool, and refuses a later one from before that restore. A restore also refuses a shard that was restored and has fewer segments than its backup.

**Test.** `RestoreOfTheWrongBackupTest`.

**Failed.** The test first waited for a shard's epoch on a route that only pools have.

**Rerun.** The finder's script passes in both modes: the second restore exits with 1, and says what to do.

**Cost.** The nodes, or the pool's logs, must be emptied before the right backup is restored. One optional field each in the catalog's row of a pool, a restore's request and `restoration`.
