# N104: A verdict's bounds left out a touch between two readings

Found by: the node world, seed 600186.

**Showed.** A `short` said that at least 6.7 kW had lacked, and power had touched the target.

**Cause.** The coordinator was lost as the target was due, so it was sought 2 s late, and replaced 0.2 s after that. Units with no ramp were there and back between two readings. The bounds allow for a tenth of what readings show of a move.

**Fix.** The bounds of a target that was sought for less than the time between two readings reach to that target, as far as the ratings do.

**Cost.** Such a verdict's nearer bound is 0, as is that of most under a period of 500 ms. Its kind and its `kw` are as before, so a target that was only touched can still be `short`.

**The same with late commands,** in seed 9100082 on 18c182dd. After a blackout a target was sought for 2 s, but its commands took effect only 0.2 s before the next one's. Power touched −57 kW, the readings' means allowed −42, and the `short` overstated its least lack by 12 kW.
How long the planner sought a target does not show that. So the bounds also reach to a replaced target if the readings show a pulse: over three bands toward it and back, within half a second on each side.
A first form took any such pulse, also of a target that still stood. That failed `boundsAllowForAPeakThatNoReadingShows`, rightly: with no new command, only a unit's ramp can turn.

**Tests.** `VerdictsTest.andForATargetThatWasReplacedBetweenTwoReadings`, and `ShortfallSizesTest.aPulseMayHaveBeenHigherThanItsMean`.
