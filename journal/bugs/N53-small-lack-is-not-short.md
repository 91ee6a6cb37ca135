# N53: A lasting lack of two bands may never be `short` (open)

Found by: `ShortSizeTest.soIsASmallOne`, on seed 2.

**Showed.** With 70% of 500 real units ignoring commands, 123 kW lacked for 26 s, with a band of 54. Each target had an alarm, and none a `short`. On 0.6.0 that seed had nine.

**Cause.** The proof's upper bound stays at or near the band's edge. It does so with 0.6.0's readings and proof too. Which change moved this run is not traced, and no fix was tried.

**Test.** `ShortSizeTest.aLastingLackOfTwoBandsIsShort`.
