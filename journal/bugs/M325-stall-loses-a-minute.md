# M325: A stall of seconds lost a minute of availability

Found by: the sweep of 0.8.0 (limits 6).

**Showed.** All nodes stood still for 2.5 s at second 49, and no pool had a row for that minute.

**Cause.** `RollCaller` took 2 s between two ticks for a step of the clock.

**Fix.** It compares the wall clock with the monotonic one, and after a stall listens for as much longer.

**Tests.** `AvailabilityIsCreditedTest.aNodeThatStandsStillForSecondsLosesNoMinute`.

**Cost.** Such a row may have a report from the first seconds of the next minute. A stall of over 12 s, a change of leader and a pool that is set aside still lose the minute.
