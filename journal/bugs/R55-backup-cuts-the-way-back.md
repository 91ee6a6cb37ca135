# R55: A new release's `backup` made its folder unreadable for the nodes' release (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** The backup's machine was upgraded first, and its routine backup ran. The nodes' own release then refused to restore that folder, which was the way back.

**Cause.** A backup writes its list in the newest format as it opens the folder. The runbook also put the backup before an upgrade into the routine folder, which the next run brings up to date.

**Fix.** `backup` refuses nodes of a release that could not restore what it writes. The first fix did that only for a folder that existed, which a tester showed to be too little. The runbook names a folder of its own.

**Test.** `WholeBackupTest.aFolderStaysReadableForTheReleaseThatTheNodesRun`.
