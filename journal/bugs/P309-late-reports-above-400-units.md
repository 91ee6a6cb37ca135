# P309: Above 400 units, reports that were late again and again passed the bound

Found by: a tester of P302 and P303.

**Showed.** With 70% of the reports 3.6 s late every few seconds, real pools of 418 to 450 units gave up to 3.6% unasked, and one of 700 gave 3.0%. In the lab, 5 of 30 runs of 420 units passed 3%, and the worst had 4.6%. So did 2 of 12 runs of 1,200 units.

**Cause.** The homes that were still heard were asked for three times their load, to make up for holds that ended. One sluggish maker's were overdriven and then cut, and their power came seconds later, beside the units that had come back.
Those homes err together, so no size of pool averages that out. The hard bound of [P303](P303-small-pools-with-many-units-in-doubt.md) ended at 400 units.

**A wrong guess** was that the repetition matters. Late reports are no failure of the link, so a rule for units that had failed twice never acted.

**Fix.** A pool of any size keeps the hard bound while a quarter of its units are in doubt, unless it has over 400 units and three quarters of its power on prompt meters. [The options](../decisions/power-if-heard.md#larger-pools) have their figures.

**Tests.** `SilentUnitsMayHearTest.largerPoolsWithLateMetersKeepTheBoundToo` and `howeverManyUnitsTheyHave`.

**Cost.** About a point of delivery in that recipe. Against the gate's stored rows, `real-outages` delivers 98.9 for 99.6%, and `real-losses` 84.1 for 84.9%.
