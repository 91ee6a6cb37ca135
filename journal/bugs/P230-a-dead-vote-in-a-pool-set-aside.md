# P230: A pool that was set aside kept a dead node's vote

Found by: the audit's check `rejoin`, seed 16005, on starved nodes.

**Showed.** One node was killed, and another emptied 1.6 s later. A pool that was served went on after 7.5 s. One that was set aside stood for 37 s, until the first node was back.

**Cause.** Since [P90](P90-served-pools-waited-in-line.md) all work of such a pool is routine. Its election, its probe and its change of roster are about ten steps, and each waited behind the ticks, which were seconds late.

**Fix.** While a member of its log refuses connections, a replica's loop does not give way, and a turn that already waits is moved up. That ends 1.5 s after the member has left the roster. Its ticks stay routine, and its reports unread.

**Not built.** A log whose own messages never give way. They share the loop's one queue with all else, so each retry of a refused target would have gone first with them.

**Tests.** `HealingTest`'s `poolsThatAreSetAsideOutliveTwoFailures`. Without the fix five of its nine pools stay stopped.
