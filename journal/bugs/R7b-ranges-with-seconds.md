# R7b: Some ranges of times were still read as offsets

Found by: a developer, while fixing or checking related bugs.

**How it showed.** On a real node, `08.01.2027 08:00:00-08:15` and `08:00-0815` were loaded as 16:15 UTC, with no warning.

**Cause.** Seconds, or four digits, made any negative number an offset.

**Fix.** It must also be one that some place has, after a date without dots.

**Test.** `ScheduleSheetTest`.

**Cost.** None. `2027-01-08 04:00:00-05:00` is how programs write a time in New York, and is read so.
