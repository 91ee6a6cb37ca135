# R14c: Two spellings of a pool in one backup stopped the whole restore

Found by: a developer who tried to break fixes that others had made.

**How it showed.** In a test. A folder keeps a pool that its cluster no longer has, so it can come to hold both `P2` and `p2`. The catalog then refused the restore of all pools.

**Cause.** A name was compared with the cluster's pools, and not with the backup's others.

**Fix.** The later of the two is refused alone, and the refusal says how to have it instead.

**Test.** `SavedFleetTest.twoSpellingsInOneBackupStopNoOtherPool`.

**Cost.** None.
