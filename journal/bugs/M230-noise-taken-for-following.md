# M230: A dead unit's noise was taken for following, and earned it capacity pay

Found by asking why `SlowUnitsPayTest` holds dead quick units to only 80% of their capacity share, where dead slow ones lose 99%.

**Cause.** The pool tries a failed unit again with a load that starts at some tens of watts. A quarter of that is within its meter's noise, so one record could count as following. That ended its lapse, and it then needed 46 s of loads to fail again.

**Fix.** A record must show 150 W, which is a quarter of the least load that a unit can fail under. Slow units had that rule already.

| pool, for a quarter-hour | share withheld before, % | now, % |
| --- | --- | --- |
| 12 dead units, all loaded at once | 84 | 99 |
| 60 dead real units, seeds 3 and 41 | 95 and 89 | 98 and 100 |
| 60 sound real units, four runs | 0 | 0 |

The dead units that still earn had under 6 s of loads of 600 W, or followed once their fault had ended. Those read every 300 s lose 85%, since two of twelve had no load that stood for a whole reading. A unit that was not tried keeps its share, by design.

**Test.** `SlowUnitsPayTest.noiseIsNotTakenForFollowing`.
