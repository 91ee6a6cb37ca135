# X300: A house that changes under a kept setpoint puts energy outside the bounds of pay

Found by: a tester.

**Showed.** An inverter keeps its setpoint after its agent has died, and the house's load then changes. What the battery truly gave can lie outside its owner's bounds, by 15 to 17 Wh for one home in 35 s.

**Cause.** The inverter keeps the baseline and the load together, so delivery moves with the house. `OpenLoads.of` allows only from zero to the setpoint. By the code, the planner's `KeptLoad` has the same range, so a grid limit could be passed too. That was not run.

**Fix.** An open load may be anything within the unit's span, both ways (`Gaps`). No record has the baseline, so nothing narrower is sure. The stored loads are unchanged.

**Test.** `UncountedEnergyTest.aKeptSetpointDeliversWhatItsHouseLeaves`. That class's other tests expected 1.1 times the setpoint, which is the bug, and now expect the span within 1%.

**Cost.** While such a load is open, the upper bounds of a 10 kW unit that was told 8 kW grow by 20 kW each way, where one grew by 8.8 kW. In the tester's script, 47 Wh were true, and the bounds are now 8 to 179 Wh. Pay goes by the figure, not the bounds, and is unchanged.

**Left.** The planner still counts a kept load from zero to its setpoint.
