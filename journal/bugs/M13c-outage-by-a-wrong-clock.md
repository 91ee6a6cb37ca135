# M13c: Clocks that stepped ahead and back doubled the stated schedule

Found by: a developer who tried to break fixes that others had made.

**Showed.** After one revision dated an hour ahead, `scheduled_down_kwh` was 3.45 for a true 2. What it seemed to lack went into `off_schedule_kwh`.

**Cause.** [M13b](M13b-schedule-in-an-outage.md) took the step for an outage, and filled it from the traded schedule. The revisions after the step back then stated the same hour again.

**Fix.** Outages are found once all revisions are in: they are the times that none accounts for. The 10 s after a stop count only where no other revision does.

**Test.** `ScheduleThroughAnOutageTest.aClockThatWasWrongMakesNoOutageAndHidesNone`.

**Cost.** None.
