# M303: A month was issued as final though one of its days was unfinished

Found by: a tester, from a lead of the sweep of 0.8.0.

**Showed.** A day was issued unfinished, and stood after a restore from an older backup. The month's sums had 0.11 kWh where the record had 0.66, and no mark.

**Cause.** The month was judged by the clock alone.

**Fix.** A month is unfinished while any day that it sums is.

**Test.** `CorrectionAfterARestoreTest.aMonthIsUnfinishedWhileADayThatItSumsIs`.

**Cost.** None.
