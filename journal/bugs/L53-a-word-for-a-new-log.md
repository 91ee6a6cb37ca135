# L53: In a stuck split, `status` spoke of a restart and advised `vouch`

Found by: a tester of the fix of [L25](L25-split-with-a-dead-node.md), on real processes.

**Showed.** With one node of three dead, the two others were said to have restarted. An admin who vouched would also have given that word to any other log that waited.

**Cause.** A new log waits for its founders by the restart rule, and had its finding.

**Fix.** A blank log on which nothing rests yet has a finding of its own: bring the node back, or remove it.

**Test.** `AdviceOfTheStatusTest.aNewLog...`.

**Cost.** None.
