# P4c: A pool stayed well short of its award after a reversal (partly open)

Found by: the audit.

**Showed.** In the audit, a target that was cut to an award of -125 kW, after one of 250, got -103 to -112 kW for 7 s.

**Cause.** The clearance of [P4](P4-overshoot-without-fault.md) is a tenth of what late meters have lately had on its way, however small the award. It faded over 5 s, though those meters are only 2 to 3 s late.

**Fix.** It fades over 2.5 s. In the 6 s after a reversal's deadline, 120 real units in three shards give 94.5% of the award, where they gave 91.2%. Power passed the award by 0.5% at most in twelve runs.

**Test.** `OvershootWithoutFaultTest.mostOfTheAwardIsDeliveredSoonAfterAReversal`. The audit's case was not run again.

**Tried.** Fading over 1 s gave no more in those shards, and passed the award by 0.8%.

Less clearance does not mend it either, and gives up the limit. In 32 runs of 120 real units, half of them in three shards:

| share of the late meters' move | mean of the award | worst run | furthest past the award |
| --- | --- | --- | --- |
| 10%, as kept | 93.4% | 87.7% | 1.0% |
| 5% | 94.5% | 89.1% | 1.9% |
| none | 95.7% | 89.9% | 3.4% |

So about half of the gap is the homes' own slowness and the forecast's error, and no aim keeps such a pool between 97 and 100% of its award.

**Past the award, rarely.** One of 84 runs of 500 real units passed the award by 2.0% for under a second, in the pool's first reversal. The others stayed within it. The forecast had homes far slower than they were, and was up to 530 kW off.
That run came with a few more log entries before the reversal, and no test repeats it. Twice the clearance, fading over 1.4 s, was no further from the award in 60 other runs and delivered 2 points less. It was not kept.

**Still open.** Such a pool can stay 10% short for those seconds, which is outside its band (`andAllButABandOfIt`, expected to fail).
