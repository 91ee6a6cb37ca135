# L9: A pool or shard that was placed on a dead node never started

Found by: the outside review of 0.4.0.

**Seen.** Pools that were created 5 s after a death were placed on the dead node, and never took a target. So were the shards of a split.

**Cause.** Founding waits for every founder, and only groups with a coordinator were moved.

**Fix.** `Founders`. A new group's row is pending until some replica is seen with a log. If a founder is absent and all others are blank, the others are first halted: they restart
as replicas that may not found. If they are still blank then, nothing was committed, and the absent one is exchanged. A group that was ever seen with a log is never founded again.
Half or more could have committed unseen, so those are exchanged only once a person removes them.

Placement still takes a node that has been silent for under 15 s. Leaving it out would put all pools on the first nodes to start.

**Tests.** `DeathDuringAJobTest.poolsThatArePlaced...` and `aPoolThatHasStartedIsNeverFoundedAgain`, and the jobs `CREATE` and `SPLIT` of `EveryJobEndsTest`.

**Cost.** Such a pool starts about 17 s after the death. A group that 0.4.0 left unfounded has no such mark, and still needs its missing node.
