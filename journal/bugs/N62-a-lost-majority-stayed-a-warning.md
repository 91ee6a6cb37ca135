# N62: A lost majority stayed a warning

Found by: a tester of a running cluster's history.

**Showed.** `at_risk` stood as two of three nodes were killed. After 40 s the third still showed that warning, of 123 kW, with power at 0 of 480.

**Cause.** `Episode` dropped the timer's reason whenever an alarm with another cause stood, or one whose end no majority had heard. With no coordinator, nothing ever replaced that cause.

**Fix.** Once the timer's reason is critical, after 10 s with no coordinator, it replaces any other under the same id. Until then the alarm stays as the coordinator left it, so its severity never falls.

**Cost.** A node that is only cut off shows `no_coordinator` in place of its pool's last cause after 10 s, as it does with no earlier alarm.

**Tests.** `aWarningThatStandsAsTheMajorityIsLostTurnsCritical` and the two after it, in `OneAlarmForEachEpisodeTest`.
