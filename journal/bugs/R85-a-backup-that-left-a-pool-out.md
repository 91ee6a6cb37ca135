# R85: A backup could leave a pool out, and pass for whole

Found by: a tester of the operator's tools, on real processes.

**Showed.** With the catalog down, a pool that had no majority and was new to the folder was not in the backup. `backup` exited with 1, but `verify` with 0, and `restore` said "Restored" and never named it.

**Cause.** A failure was noted only for a pool that the list had, and only the catalog's fleet put one there.

**Fix.** Every pool that fails is listed, with the reason, unless the folder is another cluster's. `verify` and `restore` fail for it until a later backup has saved it.

**Test.** `WholeBackupTest.aNewPoolThatFailsWithoutTheCatalogIsListedAsLacking`.
