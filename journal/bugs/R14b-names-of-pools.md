# R14b: Two more names of pools got in the way

Found by: a developer, while fixing or checking related bugs.

**How it showed.** By reading, and then in tests. A pool named `export.json` made `verify` fail on a sound backup, and one named `checkpoint.txt` on a node's archive.
A pool `P0` in a backup stopped the restore of all others into a cluster that has a `p0`.

**Cause.** `verify` took a folder for the file of that name. The catalog refused the spelling for the whole request.

**Fix.** `verify` looks for files. The spelling is a conflict of that pool alone.

**Test.** `WholeBackupTest.aPoolMayHaveTheNameOfAFileThatTellsWhatAFolderIs`, `SavedFleetTest.aPoolWhoseNameIsTakenInAnotherSpellingStopsNoOther`.

**Cost.** None.
