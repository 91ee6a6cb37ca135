# M33: Most slow falls that no counter showed lay above their bounds

Found by: a test of random slow batteries, written to check a margin of [M28](M28-truth-outside-the-bounds.md) that had been tuned.

**Showed.** Of 120 batteries that settle in up to 30 s or ramp in up to 100 s, 67 gave more than `_high`, some over three times as much. Nearly all had no counters, or no record after their fall.

**Cause.** Such a fall was in doubt by as much as its model gave. The model knows no lag over 7 s, and learns nothing from a unit that has had one setpoint.
For a counted fall, the model could put its first power too high, which the margin of 1.5 did not cover.

**Fix.** A lag only delays energy. So a fall may give what the unit's records have lacked since its power last was zero, and at most a minute of that power (`SlowFall`).
If the rise was before the period, all of that minute is in doubt. The margin is gone.

That took the bounds of a pool without counters from 34.7 to 35.5% of its energy, past what `StatedEnergyThroughFaultsTest` allows. They were too wide for another reason:
a modelled fall was doubted past zero, into the other direction. Without that they are a sixth narrower.

**Test.** `SlowFallsTest`. The 780 seeds after its own passed too, and nothing was changed for them.

**Cost.** `_high` is wider for a unit that gives less than it is told, and then falls unseen. Pools with counters are as wide as before, to 0.02% of their energy.
