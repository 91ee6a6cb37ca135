# P7f: Test loads cost notices (now a figure)

Found by: a developer who tried to break fixes that others had made.

**Showed.** A sound pool of 200 real units under targets of zero got one alarm in 15 minutes without [test loads](P7d-never-listed.md), and 137 with them. Most other targets awaited meters.
Power stayed within a third of the band, but 2 kW flowed between units that were paid for it.

**Cause.** Behind a late meter a load is anything from nothing to all of it, and so is the load that cancels it. At zero the band is at its narrowest, and the pool had needed no reading before.

**Fix.** No test load begins while the target is within its band of zero.

**Test.** `ExamLoadsTest`. In 24 runs of about three minutes with jumps, splits, shards and wind-downs, the loads brought no false `met` or silent miss, and moved power by up to a third of the band.
The two real pools with full reversals missed 10 targets with the loads and 10 without. One of them strayed by 1.1% of what was sold as it wound down, and by 0.8% without.

**Open.** At 5% of what was sold, 600 real units get 30 marked notices a minute where they got 9. Under RegD, 200 get about a third more alarms, and 3,000 no more. `oneWithASmallTargetGetsNoMoreWarningsThanBefore` is expected to fail.
Loads that wait for room in the proof have not been tried.

**Cost.** A unit that never follows is not listed while its pool is at rest.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
