# N6b: A target that ran out with no revision could come back

Found by: a developer, while fixing or checking related bugs.

**Showed.** A target ran out while the pool had no coordinator, and `keep_target_ms` was raised. The next coordinator logged the setting during its fence wait, and went back to full power.
So did one that had said `operator_silent` of a target of unknown age, once a node that knew the age returned.

**Cause.** Only a revision past the limit marked a target as run out, and neither case had one.

**Fix.** Settings wait until the log has that revision. A logged `operator_silent` marks the target too.

**Test.** The last two of `NoticesOutliveARestartOfAllTest`.

**Cost.** A change of settings can wait for one fence wait.
