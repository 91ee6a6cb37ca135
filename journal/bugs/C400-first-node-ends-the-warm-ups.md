# C400: A new cluster's first node ends the others' warm-ups

Found by: a run of `whole-target` on nine machines at a9617d78c.

**Showed.** Nine nodes started within 20 s of each other, minutes before the first target. Eight ended their warm-ups after 8 to 25 s, "since another node is not ready".
Three of them then set 107 pools aside in the first 18 s of targets, which was 950 of the run's 3,100 misses. That second half is [C401](C401-cold-code-taken-for-an-overload.md).

**Cause.** A node that knew no pool went on only while all others were ready, or all were silent. The first to finish came up alone, with no majority, and so was neither.

**Fix.** Such a node is needed only once another says that it holds a pool (`MajorityPartners`). One with an empty disk, in a cluster that has pools, starts at once as before.

**Test.** `WarmUpTest.theFirstNodesOfANewClusterToComeUpEndNoOthersWarmUp`. Two real nodes that started one after the other also both finished.

**Cost.** A new cluster with `warm_up: true` takes its first pool only when a majority has finished, after 60 s at most.
