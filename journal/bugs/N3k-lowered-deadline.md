# N3k: After a deadline was lowered, a node's own warnings kept the old one

Found by: a tester of the fix of N3h.

**Showed.** On three real nodes. `deadline_ms` went from 900,000 to 4,000, and the only replica was killed. Warnings paused for 4.8 to 5.4 s. If the node had warned under the old deadline, none came at all.

**Cause.** The lookout never took a nearer time than the one that a replica had given it, nor than its own next repeat.

**Fix.** Neither is ever more than the pool's present deadline away.

**Test.** `RemotePoolWatchdogTest.alsoAfterTheDeadlineWasLowered`.

**Cost.** None.
