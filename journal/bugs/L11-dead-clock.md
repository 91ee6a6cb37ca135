# L11: Each new leader of the catalog began the three minutes anew

Found by: the outside review of 0.4.0.

**Seen.** With a new leader every few minutes, a dead node was never replaced.

**Cause.** Only the leader's memory held the silence.

**Fix.** The steward logs it in the node's row in steps of 15 s, and clears it when the node is heard. A new leader counts on from there, after 2 s for the nodes to find it.
A cluster with no pool logs nothing, since a restore tells an empty cluster by its version.

**Test.** `DeathDuringAJobTest.aDeadNodeIsReplacedThoughTheCatalogChangesItsLeaderEveryMinute`.

**Cost.** Up to 13 small entries for each absence. Each change of leader still loses up to 15 s of the count.
