# N14c: A marked notice got no last word during an upgrade

Found by: the audit.

**Showed.** In an audit's upgrade, a new coordinator marked a target `awaiting_meters` and was restarted. Nothing more was said of that target.

**Cause.** Both followers ran 0.4.0, for which any `unconfirmed` is final. They streamed it unmarked, under the same key, so a client that had the marked one dropped theirs.

**Fix.** Summaries say that their sender finishes verdicts (`finishes_verdicts`). While a replica was last heard without that, no notice is marked.

**Test.** `LateVerdictTest.noNoticeIsMarkedWhileAReplicaRunsTheReleaseBefore`.

**Cost.** Until all of a pool's replicas are upgraded, a target with late meters raises an alarm on every node, as it did already on those of 0.4.0. Its `met` still follows.
