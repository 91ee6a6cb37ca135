# S22: A ceiling that no reading under load shows (open)

Found by: a tester of the fix of [S12](S12-curtailed-sun.md).

**Shows.** With a real agent and node. A discharge ends near the inverter's own limit on feeding in, and the sun then rises. Or that limit falls to the AC power of a charge.
Every register reads as under a steady sun, though the unit delivers less or nothing.

**Cause.** No register has the limit, or the sun that the panels could give. Only a rest shows them, at most five minutes later, and only if they are still so.

**Tried.** A rest that shows more sun puts the discharge before it in doubt. That needs a later record to carry it, and takes back no `met`.

**Not tried.** Brief steps of the setpoint under load, which would show a sun that is held down by a discharge.

**Test.** `CurtailedSunTest`, two that are expected to fail.
