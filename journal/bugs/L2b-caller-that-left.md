# L2b: A sole voter waited for ever for a former member

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 1 of 400 seeds of the catalog over real logs. After a blackout, a node with an old directory called a pool's only replica, learned that it had left the pool, and deleted its log.

**Cause.** The fix of [L2](L2-grown-from-one.md) made a starting sole voter wait for every caller, and a node does not answer for a group that it no longer hosts.

**Fix.** It waits for a caller only while that one has heard of a later lineup than its own. Otherwise its own lineup names all who matter.

**Test.** `FormerMemberTest`. `JobsUnderFaultsTest` found it. `roster.pml` with `FROM_ONE` waits for no caller, and so shows that the wanted nodes are enough.

**Tried.** Nothing else. A time limit would also end the wait for a real member that died just after its call.

**Cost.** None. A caller of 0.4.0 names no lineup, and is still waited for until a restart or a word.
