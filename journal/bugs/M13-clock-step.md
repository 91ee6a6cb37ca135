# M13: The statement threw after the clocks stepped back under a schedule

Found by: the outside review of 0.4.0.

**Cause.** `ScheduledPower` ended a stretch 10 s after its epoch's last revision, which after a step back was before it began.

**Fix.** A stretch ends wherever revisions go back or lie over 10 s apart, and none is kept that has no length.

**Test.** `ScheduleThroughAClockStepTest`.

**Cost.** None. For outages see [M13b](M13b-schedule-in-an-outage.md).
