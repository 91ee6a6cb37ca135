# P4c: A pool stayed well short of its award after a reversal (partly open)

**Showed.** In the audit, a target that was cut to an award of -125 kW, after one of 250, got -103 to -112 kW for 7 s.

**Cause.** The clearance of [P4](P4-overshoot-without-fault.md) is a tenth of what late meters have lately had on its way, however small the award. It faded over 5 s, though those meters are only 2 to 3 s late.

**Fix.** It fades over 2.5 s. In the 6 s after a reversal's deadline, 120 real units in three shards give 94.5% of the award, where they gave 91.2%. Power passed the award by 0.5% at most in twelve runs.

**Test.** `OvershootWithoutFaultTest.mostOfTheAwardIsDeliveredSoonAfterAReversal`. The audit's case was not run again.

**Tried.** Fading over 1 s gave no more in those shards, and passed the award by 0.8%.

**Still open.** Such a pool can stay 10% short for those seconds, which is outside its band (`andAllButABandOfIt`, expected to fail).
