# K47: A split widens the bounds of pay

Found by: the audit, in [a pool with no trip](../decisions/bounds.md#on-real-processes).

**Showed.** Its bounds were 3.1% apart. The figure was right, and the truth within them. One command of 9 kW that never arrived adds 80 kJ to `_high`.

**Cause.** Each log is read by itself, so a unit's first record in a shard says nothing of its last commands in the parent.

**Tried.** A rough join of each unit's records across the logs, in the pool's statement alone. The test's bounds were then as narrow as with no split.
It was taken back. A series settles its shards side by side, and owners' accounts are closed log by log, so both would differ from the statement. And every unit of a large pool would stay in memory.
Reading each new shard's first records ahead would serve all three, and was not tried.

**Verdict.** The bounds are wide and true, so this is [a figure](../../docs/figures.md#bounds-of-pay).

**Test.** `BoundsTest.aSplitWidensTheBoundsByNoMoreThanTheCommandThatItHides`.
