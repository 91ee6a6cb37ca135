# L64: A starved pool that refused targets also dropped its schedule

Found by: a reader of the code.

**Showed.** In a test of the coordinator: under a trade of 30 kW, no unit was commanded for as long as targets were refused.

**Cause.** A starved pool [renews nothing once it has refused a newer target](../decisions/no-old-target.md). Target and schedule share their setpoints, so both ran out.

**Fix.** Under a schedule the old target is given up at once, and the pool goes on with the schedule alone.

**Cost.** Such a pool makes revisions on a starved node. Its old target counts as requested only until then, and not until the end of its keep.

**Test.** `SheddingTest.aScheduleIsFollowedThoughAStarvedNodeRefusesEveryTarget`.
