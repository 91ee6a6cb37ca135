# L64: A starved pool that refused targets also dropped its schedule

Found by: a reader of the code.

**Showed.** In a test of the coordinator: under a trade of 30 kW, no unit was commanded for as long as targets were refused.

**Cause.** A starved pool [renews nothing once it has refused a newer target](../decisions/no-old-target.md). Target and schedule share their setpoints, so both ran out.

**Fix.** Under a schedule the old target is given up at once, and the pool goes on with the schedule alone.

**Cost.** Such a pool makes revisions on a starved node.

**Wrong at first.** The schedule's epoch cleared the target's value, though one that is given up is still asked for until its keep ends. The series then showed a target of 0 (node seed 1000515351). A target that was given up for a full record had the same fault.

It then still [fell silent about that target](N200-a-given-up-target-forgotten.md).

**Test.** `SheddingTest.aScheduleIsFollowedThoughAStarvedNodeRefusesEveryTarget`.
