# X300: A house that changes under a kept setpoint puts energy outside the bounds of pay (open)

Found by: a tester.

**Shows.** An inverter keeps its setpoint after its agent has died, and the house's load then changes. What the battery truly gave can lie outside its owner's bounds, by 15 to 17 Wh for one home in 35 s.

**Cause.** The inverter keeps the baseline and the load together, so delivery moves with the house. `OpenLoads.of` allows only from zero to the setpoint. By the code, the planner's `KeptLoad` has the same range, so a grid limit could be passed too. That was not run.

**Not mended yet.** No fix was tried.

**Test.** `UncountedEnergyTest.aKeptSetpointDeliversWhatItsHouseLeaves`, marked.
