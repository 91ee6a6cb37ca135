# R7c: `08:00-0900` was still read as an offset

Found by: a developer, while fixing or checking related bugs.

**How it showed.** In a test, `2027-01-08 08:00-0900` was loaded as 17:00 UTC, and `23:45-0000` as 23:45 UTC in any zone.

**Cause.** Four digits made it an offset if some place has it.

**Fix.** Without seconds, it also needs the `T` that programs write.

**Test.** `ScheduleSheetTest`.

**Cost.** None beyond the rule in the manual, which already asks for the seconds.
