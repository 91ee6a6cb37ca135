# N12g: A target of zero that ran out during a plan was never wound down

Found by: a tester of the fix of [N12f](N12f-restored-of-a-target-that-ran-out.md), by reading.

**Showed.** In a test only. The schedule's notices kept the `seq` of a target of zero that had run out.

**Cause.** The log dates a revision after its planning. One that was planned just before the target's time was logged as past it, so the coordinator took the end for dealt with. Any other target has a ramp, which makes up for that.

**Fix.** The coordinator remembers whether it planned its last revision for a target that was still kept. A successor assumes so under a schedule, unless the epoch began after the end.

**Test.** `EnergyScheduleTest.norOneOfZeroThatRanOutWhileARevisionWasPlanned`.

**Cost.** None.
