# K401: A period that began with a log's first segment lacked an open load

Found by: reading the mends of [the load in force](../decisions/load-in-force.md).

**Showed.** A new or restored log had a row for a dead agent's 8 kW. The owner's upper bound for that first day was 0.

**Cause.** Only a seal turns a row into an open load, and a statement read open loads only from the first of its segments.

**Fix.** It also reads, from each later segment, those that the seal before took from a row. No stored byte changes.

**Test.** `UncountedEnergyTest.alsoInAPeriodThatBeginsWithItsFirstSegment`.

**Left.** The bounds lack such a load until the log has a revision after its first seal. An issued statement waits for that anyway.
