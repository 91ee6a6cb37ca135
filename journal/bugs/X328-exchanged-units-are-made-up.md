# X328: The rest make up for units that leave while as many join

Found by: a tester.

**Showed.** If one table retires units and enrols as many, a pool with a declared baseline makes up the leavers' houses for about its lead, and its targets can be `met`. That gave 80 kW for 60.

**Cause.** The sums name no unit. With their number unchanged, `HouseCount.read` takes the newcomers for the leavers, and the difference for a change of the houses. So the mend of [N305](N305-rest-made-up-houses-that-left.md) does not act.

**Fix.** The sums carry a checksum of the slots that they count. If that changes outside a split, all of the difference is that of units which left or joined. Figures of 0.8.0 have no checksum, and are read as before.

**Test.** `ExchangedUnitsTest`.

**Cost.** What the other houses did between those two readings is doubt for the lead, and is not corrected.
