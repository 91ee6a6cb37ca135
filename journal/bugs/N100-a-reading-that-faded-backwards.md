# N100: Power that a unit showed after an unseen time did not count for that time

Found by: the test of [N49](N49-unasked-power-not-yet-read.md)'s paced units, which still failed with their fix.

**Showed.** An idle unit reported 4 kW of its own, 2 s after its last report. A target of zero that was due in between was `met` by that very report.

**Cause.** Where no response can lead from one reading to the next, as after a silence, the time between is bounded by both readings and all orders. But those bounds fade once the holds have ended, and an idle unit has none.

**Fix.** A reading that no order explains counts for all of that time.

**Cost.** None was seen.

**Test.** `PacedUnitsTest.itIsNotMetIfThatUnitHasBegunToGivePowerByItself`, which fails without either fix.
