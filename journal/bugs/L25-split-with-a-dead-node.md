# L25: A split with one node of three dead stopped reads, backups and its removal

Found by: a tester of the log.

**Showed.** The pool's record could not be read, `backup` failed, no node was ready, and `nodes remove` never ended. A new pool hung the removal too.

**Cause.** The shards were placed on the dead node, and waited for it. A founder was exchanged only for a spare, though the removal had lowered the wanted number to two. Queries and readiness asked for every listed shard.

**Fix.** A split begins only while enough nodes run to found its shards. A node can still die just then, so the exchange goes down to the wanted number, and the removal ends once those logs have started.
Queries, seals and readiness leave out a shard that still waits. So that this hides nothing, a shard gets its units only once the pool's own log knows that it waits no more.
Readiness also leaves out a new log that lacks a founder, and `status` names the way on.

**Test.** `SplitWithADeadNodeTest`, `WaitingShardsTest`.

**Cost.** A shard's split waits while its pool has no coordinator. A new pool's backup is [R73](R73-a-pool-that-has-not-started.md).
