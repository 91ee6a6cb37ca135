# P2i: If the operator fell silent during a split, power fell ahead of its ramp

Found by: a tester of the core.

**Showed.** With `ramp_down_ms` at 15 s, and just after a failover, power was at -5 kW when the ramp wanted -118. The pool's own revisions said `allocated_kw` -111 to -140.

It needed no failover. In the lab, 120 units are split into three shards, the last target comes at about 18 s, and the ramp lasts 15 s. This is how far power stayed behind the ramp, of the last target:

| Split begins at | Before | With the second change alone | With both |
| --- | --- | --- | --- |
| 2 s | 33% | 23% | 1.6% |
| 8 s | 17% | 13% | 0.2% |
| 14 s | 6% | 6% | 2.1% |

**Causes.** A split moves load between logs, and the wind-down allowed for that in neither of two ways.

1. It keeps power between zero and the epoch's first aim. An heir's first share is next to nothing, so it took all its later load for a stray, and shed it.
2. It only takes load off, so a share that rose was not placed.

**Fix.** That bound rises with a share (`Targets.firstWatts`). And a log of a pool with shards steers as usual while its forecast is more than a band short of its share (`Controller.lacksShare`).

**Tried.** Steering shards as usual for the whole ramp left power up to 7% behind. Seeking also a share that had turned against a lost shard's power kept pools from rest for 20 s more, which `StrayPowerTest.aShardThatComesBackDuringTheRampKeepsNoLoad` showed.

**Test.** `WindDownTest.andSoDoesAPoolThatIsBeingSplit`. `shardsFollowALongRamp` is its twin with no split.
