# P85: A node whose ticks were seconds late did not know that it was starved

Found by: seed 1000000028 of the overloaded nodes.

**Showed.** A node that had just started, and whose ticks were 1.2 s late, did not shed revisions after 8 s.

**Cause.** Strain is counted by ticks, so the later they are, the longer it takes to show.

**Fix.** Three such rounds in a row are enough.

The first guess was wrong for that seed, but was a fault too. The last stage ran out between ticks that were over 3 s apart. It now lasts twice as long as the last tick was late.

**Tests.** `CpuStrainTest.threeRoundsThatAreEachOverASecondLateShedAll` and `aNodeStaysStarvedBetweenTicksThatAreSecondsLate`.
