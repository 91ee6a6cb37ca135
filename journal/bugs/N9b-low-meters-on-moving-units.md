# N9b: Low meters still gave a false `met` while units were on the move

Found by: a developer, while fixing or checking related bugs.

**Showed.** With meters 5.9% low, which the docs allow for, 8 of 75 runs called a pool `met` that stood up to 4% over its target. At 5% it was rare, and just outside the band.

**Cause.** [N9](N9-meters-read-low.md)'s share was taken only from a unit that had settled. A fifth never did: they were moved again and again to make up for the seeming loss, or the model took the lack for slowness. Their share stayed near 1.

**Fix.** A unit that has not settled for 2 s counts with the least of its own share, its learned gain, and what the settled units of its kind lately showed.

**Tried.** The kind's share alone left real fleets at 1 run in 40, since a large unit is often alone in its kind.

The fix shifts notices, and with them the timing of runs. That brought [M2c](M2c-taken-for-slow.md) to light.

**Test.** `MetersBeginToReadLowTest.norDoesNearlySix`.

**Cost.** With [N9c](N9c-meters-read-high.md), which has the figures.
