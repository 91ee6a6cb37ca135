# N10: The planner said `short` without proof

This is the planner's part. Which replica may say it is the dispatcher's.

**Showed.** Reports that stalled for 2 s while the units delivered, and a coordinator just out of a pause, gave `short` notices of up to the whole target.

**Cause.** Units out of reach counted only for what they held. A pool within 0.3 bands of its limit was short at the last call even if it had reached the target. A lapse was short as soon as the forecast left the corridor.

**Fix.** `Verdicts` says `short` only if the target is beyond all units, the absent ones in full, or if the bounds rule the band or the corridor out. Shards pass on what their absent units could give (`absent_w`).

**Test.** `FalseShortTest`, 5 of 5 failed.

**Still open.** In 21 of the 574 runs of [N7's sweep](N7-frozen-coarse-meter.md), one or two targets that were reached got a `short`. In each, every unit had failed at once, most often for a few seconds.
Most likely `short` is said at once from ceilings and set-aside meters, which say nothing of what the units did before or give once the fault ends. It is a test that is expected to fail.

**Cost.** A target that is lost because units have tripped or gone silent is `unconfirmed`, just as early. They may hear, so nothing rules it out. A shard of 0.4.0 sends no `absent_w`, so its silent units count as before until it is upgraded.
