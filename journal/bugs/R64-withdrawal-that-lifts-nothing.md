# R64: A limit was not lifted, and the command said nothing (fixed)

Found by: the audit, and a tester of the desk's tools, on real processes.

**Showed.** `limits withdraw` with a wrong reference or area said `1 unchanged`. The feeder stayed at 0 kW.

**Cause.** The warning that another reference still holds compared powers, and "no limit" is stored as -1.

**Fix.** Lifting a limit names any that still holds there. If nothing was lifted, it also names the areas in which that reference holds. It is not refused, since a withdrawal must be safe to repeat after a 503.

**Test.** `NoSlipIsSilentTest.aWithdrawalThatLiftsNothingNamesWhatStands`.
