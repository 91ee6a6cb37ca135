# P30: A shard took no part in a test after an idle split

Found by: a tester of the control room's tools.

**Showed.** A pool was split with no target standing. A prequalification test of 60 kW then gave 30, and sound units failed it.

**Cause.** A new shard may command only from a later epoch on. The coordinator made that epoch for a target or a schedule, but not for a test.

**Fix.** A test counts as a load there, as it does wherever else the coordinator asks whether the pool is at rest.

**Cost.** None.

**Test.** `SplitUnderAStandingTargetTest.everyShardTakesPartInATestAfterAnIdleSplit`.
