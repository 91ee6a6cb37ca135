# N9b: Low meters still give a false `met` while units are on the move (open)

**Showed.** With meters 5.9% low, which the docs allow for, 8 of 75 runs called a pool `met` that stood up to 4% over its target. At 5% it was rare, and just outside the band.

**Cause.** [N9](N9-meters-read-low.md)'s share is taken only from a unit that has settled. A fifth never did: they were moved again and again to make up for the seeming loss, or the model took the lack for slowness. Their share stayed near 1.

**Tried.** A unit that had not settled for 2 s counted with the least of its own share, its learned gain, and what the settled units of its kind lately showed. The 75 runs, whose seeds had no part in that rule, then had no false `met`.
In ten sound runs of 120 s, 578 of 596 reached targets got `met` where 579 did. The kind's share alone left real fleets at 1 run in 40, since a large unit is often alone in its kind.

**Why it is not kept.** Two fault tests failed with it. `ShardedPoolTest.aSplitNearFullActivationMissesNoTarget` left its corridor by 2.6 kW of 1,861 in the last seconds, and `CountedEnergyTest.throughTripsWhileAllCommandsAreLate` paid 0.8% too little.
The rule changes only proofs, so the likely link is that other notices shift the log's timing. Neither was traced further, and both must be mended first.

**Test.** `MetersBeginToReadLowTest.norDoesNearlySix`.
