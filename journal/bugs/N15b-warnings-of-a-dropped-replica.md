# N15b: A replica that was moved away took its last warnings with it

Found by: the audit.

**Showed.** In three audits a streamed `unconfirmed` was missing from `notices.csv`. Each was the last word of a replica on a node that was drained, or that a lower `replicas` let go.

**Cause.** Such a replica runs on for some seconds after it has left the log. It hears nobody, so it warns, and it passed warnings only to a coordinator that it heard. Then it was dropped.

**Fix.** A replica that hears no majority sends its warnings to every other that it knows of, once a second. When it stops it sends the rest, whose epochs it has not seen committed. They stream and log it, unless its epoch went to another target.

**Tests.** `EveryWarningIsRecordedTest.aReplicaThatHasLeftTheLogHandsItsWarningsOn` and the two after it.

**Later.** A node that was cut off until its replica was dropped still lost them. It now keeps them on disk: see [one judge](../decisions/one-judge.md#warnings-of-a-replica-that-stops).

**Cost.** That needless warning now reaches every stream of the pool.
