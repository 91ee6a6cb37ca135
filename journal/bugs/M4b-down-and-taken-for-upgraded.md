# M4b: A replica of 0.4.0 that was down was taken for upgraded

Found by: a tester of upgrades and operations.

**Showed.** Two of three nodes were upgraded, and the third was down for 30 s. The pool sealed a segment of format 4. Back on 0.4.0, that node was never ready, and `nodes restart` waited for it.

**Cause.** The ledger asked whether all members of the log were upgraded, but [a dead member leaves the log](../decisions/dead-members.md) after 0.4 s. The rule of [N14d](N14d-unheard-replica-counted-as-upgraded.md) for marks and overtaken targets did the same.

**Fix.** A placement names those of its lineup that the catalog does not know to be upgraded. Both rules count them beside the log's members. The other uses of the members are about majorities, or about whom to send to.

**Not chosen.** Waiting for the whole lineup. With one node dead, a cluster that has long been upgraded would seal a new pool in the old format, and mark nothing after a restart.

**Tests.** `norWhileThatReplicaIsDownAndHasLeftTheLog` in `NewestFormatTest` and `LateVerdictTest`, and `MixedReleasesTest`.

**Cost.** A node that dies on 0.4.0 keeps its pools in the old format until it is upgraded or replaced. One that has run this release, however briefly, counts as upgraded until it is heard on 0.4.0 again.
