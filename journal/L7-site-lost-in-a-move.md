# L7: Losing one site during a move stopped the pool

**Seen.** A replica moved within its site, and that site was lost. The other two replicas refused targets.

**Cause.** The newcomer voted as soon as it had the log, and the leaver until it was released. So one site held two of four votes for the whole copy.

**Fix.** The newcomer is a learner until it is whole and units have relinked. It is promoted, and the leaver dropped, in consecutive entries.
A pool that grows keeps its fourth replica a learner until the fifth is whole, and is listed as larger only once a commit takes a majority of that size.

**Tests.** `DeathDuringAJobTest.aPoolOutlives...` and `aPoolIsListedAsLarger...`.

**Tried and failed.** Never counting the last of an even number of replicas needed no stored field, but let a pool that is meant to have four commit on two. The row now says when the last one waits.

**Cost.** Four voters remain for one tick of the log. A dead replica's successor also votes only once it is whole, so a pool of three has no vote to spare for the length of that copy.

**Open.** During an upgrade, a move in a pool whose coordinator is upgraded waits while its newcomer or the catalog's leader runs 0.4.0. That release counts a replica as ready only once it votes.
The pool goes on, and the move ends when that node is upgraded, but `nodes restart` waits for the move. Giving such a newcomer its vote early would bring this bug back, and would not help under a leader of 0.4.0.
`EveryJobEndsTest.aMoveToANodeOfTheReleaseBeforeEnds` shows it.
