# X311: The drill's checker leaves out the energy of falls (open)

Found by: the sweep of 0.8.0.

**Shows.** A drill whose nodes stall can report that delivery records differ from power by 7 to 14%. In the runs that were traced, the statement was within 0.1% of the truth.

**Cause.** When a lease runs out, a battery goes on for about two seconds. That fall is in the next record's counters, and is paid. `HistoryFiles.record` writes no counters, so `UnitCheck.checkRecords` and `PhysicsCheck.checkEnergy` leave it out.

**Not mended yet.** No fix was tried.

**Test.** `CheckerTest.energyThatFlowsAsABatteryFallsIsNoDoubtAboutTheRecords`, marked. It sets a cell `fall_up_j`, for which the history's tables have no column yet.
