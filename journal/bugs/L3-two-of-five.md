# L3: A pool that grew to five accepted targets with three dead

Found by: the outside review of 0.4.0.

**Showed.** A pool grew while nodes died, was listed with five replicas, and accepted a target on two disks.

**Cause.** Dropping a dead voter keeps the quorum as it is, and the catalog listed a larger size before the quorum had risen.

**Fix.** The catalog lists a size only once the newcomers vote, and the log reports only votes that are committed. No voter leaves if a commit would then
take less than a majority of the wanted. A leader with an outdated directory could still have dropped the newcomers: the wanted members now have a version,
every message carries the highest known, and a leader that is behind lets nobody go.

**Tests.** `DeathDuringAJobTest.aPoolThatGrowsWhileItsReplicasDieIsNotListedWithMoreThanItsCommitsRestOn`, `MembershipTest.aLeaderThatHasMissedAGrowthDropsNobody`, and the resizing in `LogSeedsTest.trueWordsAndResizingLoseNothing`.

**Not built.** The size as a field of the roster: MicroRaft's rosters carry only nodes, and 0.4.0 would drop it.

**Cost.** A pool does not finish growing while too few of its replicas run.
