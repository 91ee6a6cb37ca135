# K404: A move dropped an unread inverter's load

Found by: reading the mends of [the load in force](../decisions/load-in-force.md).

**Showed.** An agent that states no time had lost its inverter under a load of 3 kW, and the unit was moved. The planner stopped counting that load, and ended its row.

**Cause.** `UnaskedPower` took any retirement for the desk's word that the load had ended.

**Fix.** A move is no such word, as for a kept setpoint with no timer. The load counts in the old pool, and the move waits, until the unit is read, says that it has stopped, or is retired.

**Test.** `UnreadUnitThatMovesTest`.

**Cost.** Such a move can wait for a person. `status` says so.
