# R52: An export that began just before a quarter-hour had no series (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** An export from 07:44:55 said that a segment was past retention or not exported, and left `series.csv` out.

**Cause.** The evidence is found by reading the series in steps of 10 s, which rounded the start up into the next quarter-hour. The table has steps of 1 s.

**Fix.** The search rounds the table's first second down.

**Test.** `ExportedSeriesTest.aPeriodThatBeginsJustBeforeAQuarterHourHasItsSeries`.
