# N84: A cloud whose agents report together passed for silent

Found by: a tester of the connectors.

**Showed.** With no fault, 40 polled units were out of reach half the time, with false alarms.

**Cause.** `Maker` counts the reports that are due. One that came early stayed counted, so an early round looked like a missed one.

**Fix.** Each report takes its own count back.

**Test.** `MakerTest.oneWhoseUnitsReportTogetherIsNotQuietAfterAnEarlyRound`.
