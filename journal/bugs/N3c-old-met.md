# N3c: An old `met` ended the warning of a replica that was behind

Found by: the audit.

**Showed.** In an audit, a node with an empty disk warned that it could not judge. Its coordinator woke from a pause, and the node said `restored` while power was zero.

**Cause.** The coordinator passed on a `met` from before its pause. The node did not know when that target was due, and took it for new.

**Fix.** The `met` of a target that a replica cannot date answers only doubts about verdicts.

**Test.** `AReplicaThatCannotJudgeSaysSoTest.andAnOldMetThatItHearsOfLateEndsNoWarningOfItsOwn`.

**Cost.** Such a warning ends only with the next proof.
