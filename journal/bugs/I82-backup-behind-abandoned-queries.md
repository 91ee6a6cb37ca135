# I82: A backup waited for ever behind queries that were given up

Found by: the audit, once, on nodes that were short of CPU. The cause is by reading.

**Showed.** A backup of pools with shards copied nothing in 180 s, while the same identity polled two queries and gave up on each after a few seconds.

**Cause.** That identity had memory for one such query at a time. Those that waited were let in in no order, and also when their clients had gone.

**Fix.** They are let in in the order of their coming. One whose client has closed its side waits no longer.

**Regression.** A tester of the fix found that strict order let one slow download and one waiting statement hold up every small query of their identity: a checkpoint took 57 s. So a query that fits passes one that does not, until that one waits only for queries that came after it.

**Cost.** A client that closes its side and still wants its answer gets 503 if there is no room at once. If a query that passed is itself a slow download, and outlasts the earlier ones, its identity waits until it ends or the large query gives up, within 60 s.

**Test.** `ReadingRoomTest.aQueryThatWaits...`, `smallQueriesPass...` and `oneWhoseClientHangsUp...`.
