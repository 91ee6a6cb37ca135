# P2i: If the operator falls silent during a split, power falls ahead of its ramp (open)

Found by: a tester of the core.

**Shows.** With `ramp_down_ms` at 15 s, and just after a failover, power was at -5 kW when the ramp wanted -118. The pool's own revisions said `allocated_kw` -111 to -140.

It needs no failover. In the lab, 120 units are split into three shards, the last target comes at about 18 s, and the ramp lasts 15 s:

| Split begins at | Furthest behind the ramp, of the last target |
| --- | --- |
| never, or shards from the start | 0% |
| 2 s | 33% |
| 8 s | 17% |
| 14 s | 6% |
| 20 s | 2% |

**Cause, by reading.** A split moves load between logs: the parent takes some units to zero, and the shares of the others rise.
Once a target has run out, each log's planner only takes load off (`Controller.isWindingDown`, `WindDown`), and adds some only to keep power from passing zero. So a share that rises is not placed.

**No fix was tried.** A planner could steer as usual while its share is above its load, or a split could wait for the ramp's end.

**Test.** `WindDownTest.andSoDoesAPoolThatIsBeingSplit`, marked. `shardsFollowALongRamp` is its twin with no split.
