# P302: Substitutes came on top of units that only seemed silent

Found by: the sweep of 0.8.0 (limits 4, Q3).

**Showed.** With most makers' reports late or lost and commands prompt, pools gave up to 7.8% unasked. In the lab, 800 real units with slow commits passed 3% in 6 of 20 runs.

**Causes.** The forecast has only the commands that a silent unit is presumed to have got, and the bound on it left out the rest. The command that ends a silent unit's hold at the presumed time allowed nothing for a slow commit.
Blind requests were dealt anew in each revision, though units with no budget kept their old ones, and slow units took seconds to leave them.

**Fix.** [All that they were told counts against the bound](../decisions/power-if-heard.md).

**Test.** `SilentUnitsMayHearTest.substitutesLeaveRoomForAllThatTheyWereTold`. The worst of the 20 runs has 1.0%.

**Cost.** `heard-blind` delivers 0.4 points less. The other families that were tried did not move.
