# X23: The nodes of all seeds shared one count of their clients' heap

Found by: a search of fresh seeds.

**Showed.** After some 480 seeds in one JVM of 4 GB, one seed in eight failed with "a thread waits in real time" in `ReadingRoom`. None of those fails alone.

**Cause.** The world's. `ClientHeap` counts for a whole process. A simulated node that is killed during a query gives nothing back, so the count only grew.

**Fix.** The world, which has no limit on memory, answers `hasRoom` itself.

**Test.** None in CI: it takes a search of that length.
