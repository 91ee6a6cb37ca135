# N53: A lasting lack of two bands got no `short`

Found by: `ShortSizeTest.soIsASmallOne`, on seed 2.

**Showed.** With 70% of 500 real units ignoring commands, 123 kW lacked for 26 s, with a band of 54. Each target had an alarm, and none a `short`. On 0.6.0 that seed had nine.

**Cause.** The lack is 2.3 bands, and the proof's upper bound lies about one band above true power, so it is at the band's edge. That width comes from units that are silent,
from failed ones whose repeated zero may be a frozen meter, and from retests. Whether a `short` can be proved is then a matter of chance.

**Outcome.** No change was aimed at it. The run has nine `short` again since [N50](N50-unread-load-forgotten.md) changed its course. With the fault at 12 nearby moments it had 1 to 10.
Leaving the retests' doubt out gave 2 to 11, which is not worth a bound that may be false.

**Test.** `ShortSizeTest.soIsASmallOne` again demands a `short` of every seed.

**A figure.** A lack that is nearer to the band still gets only `unconfirmed` alarms, since readings cannot rule the band out. `aLastingLackOfOverThreeBandsGetsItsShort` holds [the figure](../../docs/figures.md#alarms).

**Why not every lack can get one.** Silent units send the same whether they hear or are cut off. In `TwinFleetsTest` two such fleets get the very same notices, while one is on its target and the other lacks about five bands.
So a `short` would be false of one. The bound that holds, and is tested there, is an alarm for each target. That does not show that the rest of the bound's width, from retests and repeated zeros, is needed. No narrower one was found.
