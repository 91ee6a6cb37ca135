# P21: A pool of sleepers offers more than comes in time

Found by: `InTimePowerTest`, whose seed 1 passed at 6b0ec3d9 and then failed.

**Showed.** 1,000 units that take 20 s to wake follow zero for 130 s, and are then asked for all that they have. `in_time_kw` was 5% above what came, where 3% is allowed. Asked up to 8 s later, it was up to 14% above. The pool was rightly not called covered.
Of 16 seeds, two are over the limit, with 5 and 7%. At 6b0ec3d9 one was, with 3.6%.

**Cause.** Only 22 units were awake, and none had carried more than the load that woke it. About a third were taken for far quicker than they are. Among a thousand units such errors cancel.

**Fix.** The offer is lowered by 1.5 times the root of the sum of the squares of what sleepers add to it (`Census`). With a factor of 1, one of 120 seeds was still 6% over.
Learning nothing from the reading that ends a sleep lost: two of 24 seeds were 10 and 12% over.
That still left seed 79 over the limit. So a sleeper now counts as `untested` until it has given more than it takes to wake it.

**Cost.** Such a pool offers next to nothing in time until it has had load.

**Test.** `InTimePowerTest.alsoFromSleepersThatHaveShownLittle`, on 120 seeds.
