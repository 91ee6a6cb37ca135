# N19d: A target was refused for a restart that was long over

Found by: a tester of the operator's tools.

**Showed.** A node with no replica refused a target with "node 3 has just restarted", 40 s after that restart. The pool had one replica.

**Cause.** The node dates a target on the replica's clock, by a reading that it keeps for 125 s. A new process refuses a time of the former one. The target was not sent again.

**Fix.** A new reading is asked for just ahead of the target, and so is there when the refusal comes. If it shows another process, the target is dated and sent again.

**Test.** `CutOffWithoutAReplicaTest.aReplicaThatHasRestarted...`.

**Cost.** One more round trip for that target.
