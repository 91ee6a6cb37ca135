# R301: The hourly backup shipped a damaged copy, and a killed run stopped the later ones

Found by: the sweep of 0.8.0 (users 1, field 7, tools 6).

**Showed.** With one bit changed in an old segment of the folder, the timer exited with 0, copied the folder off site, and forgot that hour's sound snapshot. After a kill during `restic forget`, every later run failed on restic's lock.

**Cause.** `backup` read only new segments, and the script neither verified nor unlocked. It never pruned either.

**Fix.** `BackupRepair` reads every listed segment in each run, goes back from the head that the folder's list names, and fetches again whatever is not what the chain vouches for. Files that a killed update left beyond the list are checked too, or set aside.
If retention has deleted the rows from the cluster, the backup goes on copying and fails. The script copies a folder that does not verify under a tag of its own, so it is never `latest` and pushes out no sound snapshot.
It runs `restic unlock` first, which by restic's manual removes only stale locks, and it prunes.

| option | why not |
| --- | --- |
| The script runs `verify`, and `backup` stays as it is | A backup by hand would still count, and a damaged folder would fail for ever. |
| Read only files whose time has changed | Decay changes no time. |
| Read a part of the folder in each run | A damaged copy would count until its turn came. |

**Tests.** `WholeBackupTest.aDamagedSegmentIsFetchedAgain` with six kinds of damage, `oneThatTheClusterHasNoMoreFailsTheBackupAndStopsNoCopying`, and `OffSiteCopyTest.neitherDamageNorAKilledRunCostsTheSoundCopy` with the real restic.
Two tests of `AuditTest` changed. A gap is now mended, where it was refused. Another history is now staged in the folder's list as well, since one altered file is only damage.

**Cost.** Each run reads the whole folder, as `verify` does. A record that takes over an hour to read is backed up that much less often. That was not timed on a large record.
