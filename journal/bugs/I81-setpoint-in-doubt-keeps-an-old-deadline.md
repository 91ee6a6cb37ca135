# I81: A refused setpoint could take effect after the deadline was raised

Found by: a reader of the code. It was not seen on real nodes.

**Cause.** A station that is in doubt gives its negative confirmation once the setpoint is a deadline old, since no coordinator takes an earlier try then. It goes by the `deadline_ms` that it read at first. A coordinator with a longer one would still take that try.

**Fix.** Each try carries its station's deadline, and no coordinator takes it from that age on.

**Cost.** One field in forwarded targets.

**Test.** `OutdatedSettingsTest.aSetpointThatIsPastItsStationsDeadline...`.
