# N303: A baseline that a report left out counted as zero, or as unchanged

Found by: the sweep of 0.8.0 (verdicts 7), and a tester for quick units.

**Showed.** Ten slow units left their readings out, and the pool gave 80 kW for 60. Ten quick ones did so and their houses stopped, and it gave 40 kW. The targets were `met`.

**Cause.** `SlowCharge` did not ask whether the report had a baseline. `Charge` kept the last one, with no time.

**Fix.** Both keep the last baseline with its time, so it ages like any other. So does that of a unit whose meter is not believed.

**Tests.** `BaselineHasATimeTest.aSlowUnitThatLeavesItsBaselineOutKeepsItsHouse` and `theBaselineThatAQuickUnitLeavesOutIsNotUnchanged`. The sweep's script first requires a `met` beside those slow units, which [N302](N302-late-houses-counted-as-current.md) forbids. Without that line it passes, with 60.0 kW for 60.

**Cost.** Under a lead, such units add to the doubt for as long as they give no baseline.
