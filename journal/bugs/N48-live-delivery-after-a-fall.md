# N48: Live delivery was too high after a fall

Found by: a tester of the verdicts of 0.6.0.

**Showed.** 39 s after a target fell, 600 real units showed 357 kW with good quality, for a true 240.

**Cause.** `Headcount` adds each unit's newest reading, whatever time it describes. Quick units charge against slow ones, whose readings are seconds older.

After a jump to full power the same sum was 10% too low for 20 s.

**Fix.** `LiveDelivery` brings the sum to the nearest power that the counters' hindsight has had in the last 8 s, but only as far as old readings can explain the gap. If that is over a band, the figure is marked too.
Units under test get only the mark. With the correction, [P51](P51-a-partial-figure-judged.md)'s second was half mended, no longer unknown, and failed a sound group.

**What failed.** The correction alone left errors of up to five bands in a pool of 100 units, hence the mark. Carrying each reading on to its report left a quarter of the error, and takes units that do not follow at their word.
Summing one instant would make the figure as late as the pool's latest meter.

**Cost.** With real hardware, live figures are `partial` for 20 to 40 s after a jump over the whole range. Such a pool reads one more row of each unit a second.

**Tests.** `LiveDeliveryTest.afterAFallItIsAPowerThatThePoolHasLatelyHad` and `withNoMarkItIsWithinABandOfSuchAPower`.
