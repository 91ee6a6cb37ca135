# P8: One log was given more units than it could steer

Found by: the outside review of 0.4.0.

**Seen.** On three machines of 8 vCPU, one log of 69,655 real units delivered 67%. Shards of 43,000 in the same run delivered 100%. Pools were split only at 150,000, and shards at 75,000.

**Cause.** The limit came from runs of ideal units.

**Fix.** A pool or a shard is split once it passes 50,000 units, and a pool into at least five, so that it can spare one.

**Test.** `ShardingTest.noLogIsLeftWithSeventyThousandUnits` pins the rule only. The run was not repeated, and no log of real units between 43,000 and 69,655 has been measured.

**Cost.** Pools of 50,000 to 150,000 units are split after the upgrade, and then pay a commit and a hop more for each target.
