# X20: What became of the known rows and leads on alarms, orders and overload

Found by: the audit, and testers of clients' histories and of the control room's tools. [X6](X6-seen-and-not-traced.md) has the runs.

| row or lead | verdict |
| --- | --- |
| K26: one episode with two ids | No fix is possible. One id was a timer's, raised since its node heard no coordinator. Nodes that do not hear each other cannot agree on a number, and an alarm cannot wait until they do. Those that heard the same last word give the same id, and the coordinator's replaces it (`OneAlarmForEachEpisodeTest`). |
| K29: a warning up to 0.13 s late after a restart of all | The timer did not watch targets from its disk: [N66](N66-a-restarted-timer.md). On starved nodes, [N60](N60-an-early-mark.md) and [triage](../decisions/triage.md) apply. The drill `overload-small-pools` then had 5,249 plain misses, each with an alarm in time. |
| K30: the two streams differed in a starting node's notices | Read, and not a fault. Until a node knows who is revoked it bares its warnings, as each stream writes them. Two listeners can be on either side of that instant. The late heartbeats came at a load of 90 to 185, and were not tried again. |
| K43, K64: overload | [P28](P28-unasked-power-of-starved-pools.md), [P29](P29-accepted-and-sent-to-nobody.md), [P33](P33-targets-have-no-priority.md), [P80](P80-a-lost-cut.md) and [P84](P84-quick-rises-and-slow-falls.md). A starved node still sends nothing once the next target is due. It cannot tell a skipped period from a target that lies unread, and only one of the two mistakes gives unasked power (`StarvedNodesTest`). |
| K67: a target held up through a stop | [P81](P81-held-up-through-a-stop.md). |
| K68: a dip of under a second passes a test | Left as a stated limit. Many meters give one reading a second or fewer, so no sum of them shows it. The lenient score is PJM's own, so the shipped profile adds `tracking`, which fails a dip of 15%. |
| A `short` at the end of a keep that is shorter than the deadline | Read, and left. The units lacked the power as the target ran out. That their limits may rise after the last call is the promise's own condition. |
| The log lists only 64 open targets | It lists them all. |
| A manual target or a trade during a whole pool's test, and such a test over HTTP | [P82](P82-a-test-and-a-market-at-once.md). |
| A resume that got 503 may be taken later | Read, and not a fault. The answer says so, and any later order makes it void. |
| A stop just after a target gives that target an `unconfirmed` | Read, and not a fault. The target was accepted and not met, so it is owed a notice. |
