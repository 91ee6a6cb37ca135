# R250: A backup through a node with an old disk left a pool out

Found by: fresh seed 9130440 of the node world, on f703f631.

**Showed.** `backup` exited with 0 and left one pool's record as it had been 10 s before. After a restore, five targets that had been accepted before that backup began were missing.

**Cause.** It lists the pools from its node's own copy of the catalog, so that it works while the catalog is down. That node had just started on a disk from before the pool was created. The confirmed fleet did have the pool, which was taken for one created since the backup began.

**Fix.** If the confirmed fleet has a pool that the listing lacks, the backup lists the pools again and starts over, once. That node's copy is up to date by then.

**Cost.** A second round of seals in that case.

**Test.** `WholeBackupTest.aPoolThatTheNodesOldDiskLacksIsNotLeftAsItWas`.
