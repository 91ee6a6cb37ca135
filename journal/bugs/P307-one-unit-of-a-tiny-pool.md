# P307: A pool of a dozen units passed the bound when one of them was cut off

Found by: two of three runs of `crowded-sites` with P300 to P305 mended.

**Showed.** Pools that had sold 48 and 121 kW gave 3.5 and 3.8% unasked. In each, one unit with 16 or 37% of the sold power was silent.

**Cause.** The hard bound of [P303](P303-small-pools-with-many-units-in-doubt.md) went by the number of units in doubt. Slow homes were loaded ahead of one large hold's end, or the large unit came back and was loaded while they fell.

**Fix.** A pool of up to 60 units keeps the hard bound while units out of reach may carry 3% of its sold power, and for 3 s after. With 10% in place of 3, 2 of 400 runs were still over.

**Test.** `SilentUnitsMayHearTest.tinyPoolsKeepTheBoundWhenAFewUnitsAreCutOff`. 4 of its 400 runs were over 3%, and the worst now has 0.9%.

**Cost.** 3 points of delivery in that test, and 5 with 30 units. `crowded-sites` falls from 97.4 to 96.3%. In the gate, `crowded-outage` falls from 97.0 to 95.3%, `tiny-outage` from 99.4 to 99.0% and `real-tiny-pools` from 97.8 to 97.6%.

**A fault of the earlier fix.** As a schedule ended beside two lost coordinators, the bound took off the loads that cancelled a tail, and power strayed by 4.6% (`EnergyScheduleTest`). An unsettled pool now has the bound only under a target of over 5% of its sold power.
