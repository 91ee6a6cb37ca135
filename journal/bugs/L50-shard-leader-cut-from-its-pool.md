# L50: A shard's leader that reaches none of its pool's replicas never hands over (open)

Found by: a tester of the core under faults, on real processes.

**Showed.** The pool's log was on three nodes, and a shard on three others. The shard's leader was cut from the first three. It still led after 45 s, and the pool gave 200 of 280 kW.

**Cause.** It hands over only once one of the pool's replicas names a coordinator that it cannot reach.

**Not yet tried.** Handing over whenever no replica answers. That needs a growing wait, or every shard changes its leader for as long as its pool is down.

**Test.** `OneCutLinkTest.soDoesOneWhoseLeaderReachesNoneOfThePoolsReplicas`.
