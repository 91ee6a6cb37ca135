# L5b: A pool that shrank to one replica never let its only voter go

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 2 of 900 seeds of the catalog over real logs. The pool had a voter and a learner, and the voter's node was being removed. That never ended, and no node was filled meanwhile.

**Cause.** The shrinking chose the leaving node, and waited for it to hand over. A learner cannot take over, and gets no vote while the pool is passing an even size.

**Fix.** The learner goes first, and the voter is then moved as any sole replica is.

**Test.** `MovePlannerTest`. `JobsUnderFaultsTest` found it.

**Cost.** One more copy in that case.
