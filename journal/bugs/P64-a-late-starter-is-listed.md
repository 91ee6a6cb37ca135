# P64: A sound unit that starts late was listed as untested

Found by: `RealInstrumentsTest`, after a change of steering. Before it, other seeds listed up to 13 of 600 units.

**Cause.** A unit with 1.4 s of dead time was unloaded before it had set out. Only power toward a standing load counted as a sign of life.

**Fix.** Power that a setpoint of the last 4 s explains counts too. The test's run lists one unit, where it listed seven. Clearing the meter's failure instead changed nothing.

**Cost.** None was seen.

**Test.** `RealInstrumentsTest.healthyUnitsDeliverAndAreNotSuspected`.
