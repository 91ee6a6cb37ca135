# R23b: `statement --archive` passed over a pool whose folder was missing

Found by: a tester of the fix of [R23](R23-one-pool-stops-the-statements.md).

**Showed.** With a real backup that lacked one pool's folder. The other's statement was issued, with exit code 0.

**Cause.** It went by the folders that were there.

**Fix.** It goes by the backup's list too, and names a pool that is missing.

**Test.** `WholeBackupTest.aStatementNamesAListedPoolThatIsMissing`.

**Cost.** None.
