# R65: `sold_kw` could be lowered below the awards and trades that were loaded (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** With an award of 150 kW, `sold_kw=50` was taken. The award stood, and the pool's own listing could no longer be applied.

**Cause.** Only a change of the schedule checked the bound.

**Fix.** Lowering `sold_kw` checks it too, for the time to come.

**Cost.** Awards and trades must be lowered first.

**Test.** `NoSlipIsSilentTest.soldPowerDoesNotFallBelowWhatIsStillToCome`.
