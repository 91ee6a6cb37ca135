# I1c: Through a station of 0.4.0 an older setpoint replaced a newer (partly open)

Found by: the audit.

**Showed.** Three times in an audit's upgrade. Each time the master sent two values within 11 ms through two nodes, the first through one of 0.4.0, and the first won.

**Cause.** That station has [I1](I1-setpoint-order.md): when its seq is taken, it tries the next.

**Fix.** A coordinator refuses a target from a node of 0.4.0 that was read there before the last setpoint was logged, unless it has the same value. That mends the one case of the three in which a new node took part.
Test: `LastTargetTest.aSetpointThatAnOldStationHadReadBeforeTheLastWasLoggedDoesNotReplaceIt`.

**Open, and no fix is possible.** A setpoint that was held up on its way to an old station reaches the coordinator as the same bytes at the same time as one that was sent later. Only that station knows what its master had answered, and it does not say.
Two setpoints that both came through old stations look like two targets over HTTP, which may overlap. To refuse these would refuse every master and operator on a node that is not upgraded yet.
`LastTargetTest.norDoesOneThatWasHeldUpOnItsWayToThatStation` shows it.

**Cost.** During an upgrade, a target over HTTP through an old node gets 400 if it was due before a master's last setpoint was logged.
