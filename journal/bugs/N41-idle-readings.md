# N41: Idle units' readings were taken as zero

Found by: a tester of the verdicts of 0.6.0.

**Showed.** 48 idle units drew 50 W each, and their meters said so. Targets that were missed by three bands were `met`.

**Cause.** An idle reading within 0.9% of nameplate was replaced by 0, in proof and estimate. Noise cancels, but a shared draw adds up.

**Fix.** Readings at rest are summed, and the sum is held against its noise: by `RestReadings` for the proof, and by `RestPower` for the forecast, so that others make up for it.
See [the decision](../decisions/unasked-power.md), which has the cost.

**Tests.** `UnaskedPowerTest.othersMakeUpForWhatIdleUnitsDraw` and `noDrawHidesAMiss`, `UnaskedPowerIsToldTest`.
