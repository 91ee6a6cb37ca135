# L19g: A node on an old disk took setpoints with the wrong sign, or for the wrong pool

Found by: a tester of the connectors.

**Showed.** On three real nodes, in 10 of 11 starts. One was restarted on a disk from before a change of `offtake_positive` or a swap of addresses. It confirmed a master's first setpoint, which was recorded and followed the old way. So did a node that had missed the change in a cut.

**Cause.** A node works out sign and pool from its own copy as a setpoint comes, and then retries until the pool is in reach. Nothing checked that copy.

**Fix.** A pool's settings count these changes, a restore's too. Every target carries the count that it was read by, and the coordinator refuses an earlier one than its log's.

**Tests.** `OutdatedSettingsTest.oneThatANodeRead...`, `ConfirmedChangeTest.thePoolsLogCounts...`.

**Rejected.** Serving no operator until the catalog is heard: dispatch must not need it.

**Cost.** One optional field in the settings, and one in forwarded targets. A target that crosses such a change is refused. A node of 0.4.0 neither counts nor checks.
