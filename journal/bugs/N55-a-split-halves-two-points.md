# N55: In a split, IEC 104 gives half of a pool's power with good quality (open)

Found by: a tester of the verdicts.

**Showed.** 120 homes with a baseline of 2 kW each were split into two shards. For about 35 s, point 103 fell from 236 to 116 kW, and point 102 with it, both with good quality.

**Cause.** `PoolPlanner.figures` sums only the logs that steer. Units between two logs are in no count, so `Image` sees 60 of 60 units answer.

**Test.** None yet, and no fix was tried.
