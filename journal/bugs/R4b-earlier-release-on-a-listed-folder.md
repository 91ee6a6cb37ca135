# R4b: What 0.4.0's `backup` added to a listed folder was not restored

Found by: a developer, while fixing or checking related bugs.

**How it showed.** As in an upgrade, this release backed up and then 0.4.0 did, into one folder. It said `2 segments, 1 new`. `restore` said `Restored`, with 1 segment.

**Cause.** 0.4.0 knows no list, so its segments passed for those of an update that was cut short.

**Fix.** A listed folder has a folder `lock` where earlier releases want their lock file. They fail before they write.

**Test.** `WholeBackupTest.anEarlierReleaseCannotTakeTheFolderAgain`.

**Cost.** Every machine that writes to the folder needs this release from then on.
