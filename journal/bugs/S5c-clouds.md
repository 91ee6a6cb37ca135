# S5c: After a cloud a hybrid's battery left its setpoint for minutes, and its records hid that

Found by: a developer, while fixing or checking related bugs.

**Showed.** With the sun going from 0.5 to 3.5 kW under a setpoint of +1 kW, the battery took 2 kW until the next baseline. Its records had +10 kJ for a true -94. With the sun gone they had 62 for 218.

**Cause.** `WSet` includes the sun, so the battery makes up for it ([S5b](S5b-setpoint-and-sun.md)). No setpoint explained that power, so it was reported and [not recorded](S5-house-and-sun.md). The pool made up for it with other units, and was paid for those.

**Fix.** Power that is off the recent setpoints by as much as the sun has changed is recorded. After 1.2 s of it the unit is released, and takes its baseline and the sun anew.

**Test.** `HybridTest.aCloudCostsOnlySecondsAndTheRecordsStayTrue`.

**Tried.** Releasing on any unexplained power: a battery that went a little the wrong way still counted as explained.

**Cost.** Each change of the sun by over 300 W withdraws such a unit for 7 s. A hybrid whose battery power has the wrong sign looks the same, and so has 1.2 s of wrong records each time.
