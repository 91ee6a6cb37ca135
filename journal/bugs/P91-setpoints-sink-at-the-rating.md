# P91: Setpoints of units at their rating can sink (open)

Found by: seed 12 of `StandingShortfallTest.orOnlyUnitsOfThatShard`. It came with [the bound on overdrive](../decisions/overdrive.md): the commit before is clean.

**Showed.** A pool that was short anyway lost 4 kW more of 100, and a repeated `short` was over a sixth too small.

**Cause.** Units at their limit were learned with a gain of 1.07 and a time constant of 8 s, and their setpoints went down step by step.
The likely trigger is [P9b](P9b-setpoints-of-weak-units.md)'s cut to exactly the rating, in `Leeway.onStepWatts` and `Outreach.askBlind`. That is not confirmed.

**Not yet tried.** Learn nothing from a unit whose setpoint is at its rating. If that fails, undo the cut, since this is worse than P9b.

**Test.** That case, expected to fail.
