# R81: Past retention, a day's last minutes of availability read as none

Found by: a tester of the operator's tools, once.

**Showed.** `availability.csv` of a day whose only minutes lay just before the next day's first target had no rows, with status 200.

**Cause.** Those minutes are sealed with that target, and a segment in the period's margin was passed over if it was cut down.

**Fix.** Only one from before the period is. For a later one the query is refused.

**Test.** `LongRestTest.theMinutesBeforeAFirstTargetAreRefusedPastRetention`.
