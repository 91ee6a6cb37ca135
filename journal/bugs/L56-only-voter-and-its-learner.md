# L56: The catalog stopped for good if its only voter lost its disk as it added the next

Found by: the seeds of `GrowthSeedsTest`, which had left that second out. It showed in 7 of the 107 seeds of 2,000 that hit it.

**Showed.** No change was taken again. `status` advised emptying the founder, after which it said the same.

**Cause.** The learner had entries that the founder had committed and lost. So it took the founder for a fork, and could not lead without a vote.

**Fix.** A replica of the catalog with no vote, whose only voter has another history, sets its log aside. The catalog is then rebuilt from the nodes' copies, as after any loss of its disks.
A pool's only replica has no such copies, so the advice now goes on to a restore.

Lending the learner's entries to the founder was the other way. It fails where the learner has only a snapshot.

**Test.** `GrowthSeedsTest.alsoIfTheCatalogIsJustGettingItsSecondVoter`.

**Cost.** No change is taken for about half a minute, and a pool that is listed with one voter waits as long.
