# N10i: `short` for a target that was reached as it fell due

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 6 of 200 runs with a derate and a failover, power stood on a target until up to 0.1 s after it was due, and the target was called `short`.

**Cause.** Power was looked at only from the first survey or tick after the due time. A successor had not looked at all.

**Fix.** Readings must rule the band out from half a second before the due time. A `short` by stated limits needs the counted power to have been outside the band since then too.

**Test.** `FalseShortTest.aTargetThatWasReachedAsItFellDueIsNotShort`.

**Cost.** A target that is due within about half a second of a fault is only `unconfirmed`.
