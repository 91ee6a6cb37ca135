# N11c: A `short` for a brief target beyond all units is too small (open)

**Showed.** In the audit's run 8507, a pool of 471 kW jumped from -471 to 2,355 kW for 2 s. Its `short` came at once with 863 kW, and power lacked at least 1,933 kW.

**Cause.** `Verdicts.lackWatts` gives what would lack with all units at full power. Units that have to reverse do not get there before the next target.

**Test.** `ShortSizeTest.andOfABriefTargetFarBeyondAllUnitsAfterAReversal`, expected to fail: 772 kW told for 1,368.

**Not tried.** Taking the size from the power that the units can reach in time.
