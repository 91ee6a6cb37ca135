# P92: Nodes with idle cores shed revisions for good

Found by: a maker's outage at full size, which cost most pools four targets and a small cluster nothing.

**Showed.** The nodes used half their cores, yet pools made a third of their usual revisions. Every takeover took 3 s.

**Cause.** The last stage of shedding began at a mean lateness of 60 ms, and went on while that was over 20 ms. All targets come together, and hold ticks up for some hundreds of milliseconds in each period.
That alone keeps the mean over 20 ms, and shedding revisions makes it no shorter. So a node that had once shed them, as at its cold start, never stopped. Each return also doubled the stage, up to 320 s.

A second way in was a node that had just restarted or woken. It told the leaders of all its pools that it was starved, and each that had lately been strained then shed revisions too.

**Fix.** The stage begins when two ticks in three are late over a whole period, or when the node does not catch up at all. It ends at most 6 s after two in three are punctual.
For 30 s after a start or a pause, a follower asks for no such relief.

**Wrong guess.** The long ticks of crowded nodes were blamed. See [when a replica works](../decisions/when-a-replica-works.md).

**Tests.** `CpuStrainTest`: `aNodeThatCatchesUpAfterEachBurstOfTargetsShedsNoRevisionsEvenAfterAnOverload` and `revisionsComeBackWithinTenSecondsHoweverOftenTheyWereShed`. `SheddingTest`: `aFollowerThatHasJustWokenDoesNotSlowItsPoolUnlessItStaysStarved`.
