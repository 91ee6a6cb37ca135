# X311: The drill's checker leaves out the energy of falls

Found by: the sweep of 0.8.0.

**Shows.** A drill whose nodes stall can report that delivery records differ from power by 7 to 14%. In the runs that were traced, the statement was within 0.1% of the truth.

**Cause.** When a lease runs out, a battery goes on for about two seconds. That fall is in the next record's counters, and is paid. `HistoryFiles.record` writes no counters, so `UnitCheck.checkRecords` and `PhysicsCheck.checkEnergy` leave it out.

**Fix.** The simulator writes each record's `fall_up_j` and `fall_down_j`, and the checker counts them in the 2 s after the record before it ended. Its allowance is the same, and records that are 15% too short with no fall are still doubted.

**Test.** `CheckerTest.energyThatFlowsAsABatteryFallsIsNoDoubtAboutTheRecords`.
