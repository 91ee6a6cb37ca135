# S23: A report during a late step of the battery stated no doubt

Found by: a tester of the fix of [S15](S15-spike-of-the-site-meter.md), which caused it.

**Showed.** That fix came with a change to `BusySiteTest`, which then skipped each report within 300 ms of a step of the battery. The former check, put back, failed in one of its six cases: a report was 560 W off, and stated no doubt.

**Cause.** The battery answers a step of its house 1.2 s later. A report that is made 100 to 200 ms after that answer does not show it yet.

**Fix.** What the battery was lately asked for its house's sake is in doubt until the reading shows it (`HouseSteps.unshownWatts`).

**Cost.** None to proofs or pay: such a reading is off its setpoint anyway, and records are not touched.

**Test.** `BusySiteTest.soIsAReportDuringAStepOfTheBatteryASecondAfterTheHouses`.
