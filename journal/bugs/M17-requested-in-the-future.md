# M17: Today's statement booked the future as shortfall

Found by: a tester of the operator's tools.

**Showed.** On a real node with no fault, and a `keep_target_ms` of an hour. After 25 s of a target that was met, the statement had 58 kWh of shortfall, in quarter-hours that had not begun.

**Cause.** The last target counted as requested for all of its keep, wherever the record ended.

**Fix.** It ends 10 s after the record's last revision or notice at the latest. That is the longest hold, and the default keep, so statements with that keep are as before.

**Test.** `StatementOfTheRunningDayTest`.

**Failed.** Four tests ended their record hours before the time that they asked about. Each now logs a later notice, and expects the same figures.

**Cost.** While a pool is down and logs nothing, its standing target's shortfall is not stated. A correction brings it once the record goes on, as [for a schedule](M13b-schedule-in-an-outage.md).
