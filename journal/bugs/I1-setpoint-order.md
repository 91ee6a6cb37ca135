# I1: An older IEC 104 setpoint replaced a newer one

Found by: the outside review of 0.4.0.

**How it showed.** 40 kW hung on one link while the master sent 0 kW through another node. Both were confirmed, and 40 kW was held.

**Cause.** Order rested on three guesses: that values are a period apart, that a setpoint which is read after STARTDT was confirmed was
sent after that, and that a copy of the value in force needs no entry. The copy left the old connection as the owner of the last target.

**Fix.** Each setpoint has an id, which goes into the log (`Allocation.setpoint_id`), and repeats of a held one share it. A setpoint takes the
next seq only if the last value came over its own connection, or was logged before the frame left that the master had answered. Each
replica dates that entry on its own monotonic clock. The value in force needs no proof, but is logged, and then gives its connection no
ownership. A retry matches on the id too, so two setpoints never share a seq.

**Tests.** `SetpointTest.aDelayedOneNeverReplacesANewerThatWentThroughAnotherNode` and the two after it; `LastTargetTest`.

**Not taken.** Reading the log with each test frame: it costs a quorum read four times a second, and dating the entry proves the same.

**Cost.** A new value within about 300 ms of another connection's gets a negative confirmation. A redundant master's copies are epochs of their own.
One more field in the log, the snapshot and a forwarded target, which 0.4.0 skips. Under a coordinator of 0.4.0 a connection knows only its own
setpoints, by their seq.
