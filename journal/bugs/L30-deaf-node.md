# L30: A node that could send but not receive was never lost

Found by: a tester of the log.

**Showed.** Behind a wrong firewall rule, it got new pools, which never started. `nodes remove` never ended, and another node's restart stopped the pool.

**Cause.** Any poll counted as life in the catalog, and any message in a log.

**Fix.** A poll says when nobody has answered its sender for 5 s, and then counts for nothing. A leader keeps or adds a member only while its messages or beats echo the leader's.
My first version also passed over nodes that are not listed yet, which nobody can answer. A restore then left them out of the new cluster, as `SelfRepairTest` showed.

**Test.** `DeafNodeTest`.

**Cost.** After a cut of over 5 s, the catalog counts a node as heard one poll later.
