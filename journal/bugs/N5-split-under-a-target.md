# N5: A split took a standing target to zero

Found by: the outside review of 0.4.0.

**Showed.** After the last handover the pool delivered nothing until the next epoch.

**Cause.** A new shard commands only epochs after its handover, and nothing made one. The pool's own verdicts were aimed only if it already had shards.

**Fix.** The coordinator carries the target on as a new epoch when a shard waits for one, and verdicts are always aimed.

**Test.** `SplitUnderAStandingTargetTest`. The seeded runs' checker now knows an epoch that is carried on: it must keep its `seq`.

**Cost.** One `carried_on` epoch for each handover that meets no new target for 2.5 s.
