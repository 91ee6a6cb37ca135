# R18b: After a vouch for a damaged shard, checkpoints named its lost segments

Found by: a tester of the fix of [R18](R18-damage-in-the-only-replica.md).

**Showed.** On a real node. `backup`, `export` and `as_of` failed until the shard had sealed more segments than it had lost. `verify` also failed on the node's archive, after either remedy.

**Cause.** A pool's chain let a shard's head go back only after a restore. Segments beyond the new head stayed until their numbers were used again.

**Fix.** A shard that has taken a leap may have gone back too. The first seal that differs sets all later files aside.

**Test.** `DamagedOnlyReplicaTest`.

**Cost.** None.
