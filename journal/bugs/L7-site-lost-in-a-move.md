# L7: Losing one site during a move stopped the pool

Found by: the outside review of 0.4.0.

**Seen.** A replica moved within its site, and that site was lost. The other two replicas refused targets.

**Cause.** The newcomer voted as soon as it had the log, and the leaver until it was released. So one site held two of four votes for the whole copy.

**Fix.** The newcomer is a learner until it is whole and units have relinked. It is promoted, and the leaver dropped, in consecutive entries.
A pool that grows keeps its fourth replica a learner until the fifth is whole, and is listed as larger only once a commit takes a majority of that size.

**Tests.** `DeathDuringAJobTest.aPoolOutlives...` and `aPoolIsListedAsLarger...`.

**Tried and failed.** Never counting the last of an even number of replicas needed no stored field, but let a pool that is meant to have four commit on two. The row now says when the last one waits.

**Cost.** Four voters remain for one tick of the log. A dead replica's successor also votes only once it is whole, so a pool of three has no vote to spare for the length of that copy.

**During an upgrade** such a move waited for ever, and `nodes restart` with it. A node of 0.4.0 is ready only once it votes, and as the catalog's leader it waits for any newcomer to vote.
So the row now says when a newcomer waits, and one that 0.4.0 wrote means what it did there. A newcomer waits only if it and all of the catalog's members have been heard to run this release.
Until then a move is as exposed to a lost site as in 0.4.0, which it is under a coordinator of that release whatever the catalog says.
Tests: `EveryJobEndsTest.aMoveToANodeOfTheReleaseBeforeEnds`, `MixedReleasesTest`.

**Jobs that would copy in that window are refused** (`MixedMoves`), if nodes name sites and some pool outlives one. Not while a node is down, since mending is worth the risk. Test: `DeathDuringAJobTest.jobsThatCopyAreRefused...`.
Taking the job and holding its moves back was not built: `nodes restart` waits for every open job, so the upgrade could never end. Cost: such a cluster cannot be upgraded by replacing its nodes.

**Still open:** a job that 0.4.0 took as the catalog's leader, one from before the upgrade, and one that is asked for while a node is down. `DeathDuringAJobTest.aPoolOutlivesThatSiteInAJob...` shows it.
It cannot be closed wholly: while 0.4.0 leads the catalog and runs the pool's replicas and the newcomer, no code of this release has a part in the move.
