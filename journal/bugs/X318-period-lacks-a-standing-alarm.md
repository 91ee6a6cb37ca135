# X318: A period's table lacks the alarm that stands through it

Found by: the sweep of 0.8.0.

**Shows.** If an alarm has stood for longer than the period that the dashboard shows, "Alarms in this period" says "None". The chart marks it.

**Cause.** The record has no row of it in that period, and `pastPanels` adds the standing alarm only to the chart.

**Fix.** The standing alarm is added to the period's alarms, from which both the table and the chart's marks are made.

**Test.** `PageTest.aPeriodListsTheAlarmThatStandsThroughIt`.
