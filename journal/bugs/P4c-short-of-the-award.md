# P4c: A pool stayed well short of its award after a reversal (now a figure)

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

**Past the award.** 8 of 48 pools of 120 real units passed it, by up to 1.1%, and a pool of 500 did so by 2% in 1 of 84 runs. There were two causes.

| when | cause | fix |
| --- | --- | --- |
| 7 to 12 s after a pool's first target | The clearance had faded while units were still being learned. | It is at least 1.5 times what readings have lately been off their predictions, up to three quarters of a band. |
| At a first reversal | It followed the forecast's own idea of what was still on its way. If homes were quicker than thought, it shrank just as the error peaked. | It is at least 13% of the move that no reading has shown yet. |

Shards learn apart, so each divides these two by the root of their number. In full they cost 2 points more.
Now 1 of 128 small pools passes the award, by 0.5%. Small pools in three shards gain nothing clear: 2 of 48 pass it, the worst by 1.2%, where 5 did, by 0.6%.
With an unrelated difference in learning it was 3 of 128 and 6 of 48, the worst by 2.8%.
Tests: `soDoesThatOfASmallPoolThatHasJustBegun` and `powerStaysWithinTheAward`.

**Cost.** In the 6 s after a reversal's deadline, a pool with one log delivers 0.5 to 1.3 points less of its award. At a limit, each survey reads every unit with a late meter once more.

**Still open.** Such a pool can stay 10% short for those seconds, which is outside its band (`andAllButABandOfIt`, expected to fail).
Some small pools still pass their award (`andOfEveryOther`, expected to fail). The two pull against each other: each rule that was tried for one cost the other.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
