# I2: A held target came back

Found by: the outside review of 0.4.0.

**How it showed.** A node woke from a pause of 30 s, and gave 40 kW for 26 s for a master that had died. After a lost majority, a pool went back to a
value that the master had countermanded three times.

**Cause.** A connection held for as long as it was open, and took its target up again however long ago that had run out.

**Fix.** A repeat needs the master's answer to a frame of the last 2 s (longer for a slow master: I2b), and a target that the pool still follows.

**Tests.** `HoldTest.aNodeThatWakesRepeatsNothingForAMasterThatDiedMeanwhile`, `aTargetThatWasCountermandedInAnOutageDoesNotComeBack`.

**Not taken.** Forgetting the held target only when its own connection sends another. The countermand may have gone to another node, and was then in no log.

**Cost.** After an outage that outlasts `keep_target_ms` the master must send its setpoint again. `operator_silent` tells it so.
