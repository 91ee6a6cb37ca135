# R8b: `verify` passed a backup whose list was altered

Found by: a tester of upgrades and operations.

**Showed.** With a pool or its record taken out of `_backup.json`, or other revoked certificates in it, `verify` exited with 0. `restore` reads the same list.

**Cause.** The list vouched for every file but itself.

**Fix.** It has a checksum, which every reader checks.

**Not chosen.** Comparing it with the folders. An update that was cut short leaves folders that are rightly not listed, and no folder shows a revocation.

**Test.** `WholeBackupTest.aListThatIsAlteredFailsThoughAllThatItNamesIsThere`.

**Cost.** The list cannot be edited by hand. The checksum is no signature: against a forger, keep a checkpoint elsewhere.
