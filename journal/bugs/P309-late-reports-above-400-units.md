# P309: Just above 400 units, reports that are late again and again still pass the bound (open)

Found by: a tester of P302 and P303.

**Showed.** With 70% of the reports 3.6 s late every few seconds, real pools of 418 to 450 units gave up to 3.6% unasked, and one of 700 gave 3.0%. In the lab, 13 of 70 runs of 420 units pass 3%, and the worst has 4.6%. A single such delay gave 1.7% at most in 100 runs.

**Cause.** Not traced. The hard bound of [P303](P303-small-pools-with-many-units-in-doubt.md) ends at 400 units, and that size was chosen on too few runs with repeated delays.

**Not tried.** Raising the size is the likely fix. At 800 units the bound costs three families of the gate [5 to 7 points](../decisions/power-if-heard.md), so it may be cheaper to apply it there only to units that have failed more than once.

**Test.** `SilentUnitsMayHearTest.poolsThatAreJustTooLargeForTheHardBoundKeepItToo`, marked.
