# L50: A shard's leader that reached none of its pool's replicas never handed over

Found by: a tester of the core under faults, on real processes.

**Showed.** The pool's log was on three nodes, and a shard on three others. The shard's leader was cut from the first three. It still led after 45 s, and the pool gave 200 of 280 kW.

**Cause.** It handed over only once one of the pool's replicas named a coordinator that it could not reach.

**Fix.** It also does once about 8 s of its news have had no answer (`Isolation`). News are counted and not timed, so that a pause of its own is no cause. Each replica then waits twice as long, up to two minutes, until it is answered again.

**Test.** `OneCutLinkTest.soDoesOneWhoseLeaderReachesNoneOfThePoolsReplicas`, `IsolationWatchTest`.

**Cost.** While every replica of a pool is down, its shards change their leaders at those gaps.
