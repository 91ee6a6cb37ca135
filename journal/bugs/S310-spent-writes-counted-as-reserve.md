# S310: Slow units that had spent their writes counted as firm power

Found by: a tester.

**Showed.** After one activation of units with 12 writes a day, the status said `covered` with 188 kW firm. The next activation got 48 of 150 kW.

**Cause.** Only the split asked whether a unit takes a new load. The figures and the sums counted every sound one.

**Fix.** A unit that cannot be given a new load in time for the deadline offers only the load that it has. The figures, the sums for verdicts and shards, and the quotas all go by that.

**Test.** `MixedPoolsTest.unitsThatHaveSpentTheirWritesAreNoReserve`.

**Cost.** Firm power also falls while a unit waits out its `command_gap_ms`, and for a minute after it has lost a command. `troubles` has no entry for a spent budget.
