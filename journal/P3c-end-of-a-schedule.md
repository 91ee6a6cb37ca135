# P3c: Power strays after a schedule has ended (open)

**Showed.** A schedule outlasted the last target, and ended. Twelve units still gave up to 2.2 kW, which is 3.7% of what was sold, at times between 5 and 13 s later.

**Cause, by reading.** The coordinator rests 1.2 s after the deadline of the schedule's last epoch, since its target ran out long before. It does not wind that epoch down, so the loads that are left end one by one with their holds.

**Fix.** None was tried.

**Test.** `EndOfAScheduleTest`, of which one is expected to fail.
