# N10: The planner said `short` without proof

Found by: the outside review of 0.4.0.

This is the planner's part. Which replica may say it is the dispatcher's.

**Showed.** Reports that stalled for 2 s while the units delivered, and a coordinator just out of a pause, gave `short` notices of up to the whole target.

**Cause.** Units out of reach counted only for what they held. A pool within 0.3 bands of its limit was short at the last call even if it had reached the target. A lapse was short as soon as the forecast left the corridor.

**Fix.** `Verdicts` says `short` only if the target is beyond all units, the absent ones in full, or if the bounds rule the band or the corridor out. Shards pass on what their absent units could give (`absent_w`).

**Test.** `FalseShortTest`, 5 of 5 failed.

**Ceilings and predictions.** Sweeps then found a `short` for 19 of 5,000 targets that were reached. Most rested on ceilings and set-aside meters, which end with the fault. Such units now count by the limits that they state (`doubted_w` between shards),
and a target beyond the rest is `unconfirmed` at once. The others were late verdicts on expected bounds, for seconds that no meter had shown. Those now need readings. A margin of two bands on them left a lasting lack of four bands with no `short` at all, so it is a tenth of their movement.
`FalseShortTest` has a case of each. Late meters never rule out the newest second, so a standing target is also short if readings have ruled out an older one since their last proof.

**Limit.** A pool that is derated for good and one whose limits rise a second later have sent the same bytes. See [N10f](N10f-limits-that-rise.md).

**Cost.** Behind late meters a hidden fault is `short` only 6 to 25 s after it began, and `unconfirmed` until then. A target that is lost because units have tripped or gone silent is `unconfirmed`, just as early. They may hear, so nothing rules it out. A shard of 0.4.0 sends no `absent_w`, so its silent units count as before until it is upgraded.
