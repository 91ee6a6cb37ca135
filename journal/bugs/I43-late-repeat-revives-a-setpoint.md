# I43: A late repeat brought back a held setpoint that had run out (fixed)

Found by: a tester of the clients and connectors, on real processes.

**Showed.** A station's repeat of 100 kW lay in a cut link for 9 s. Meanwhile the master asked for 0 kW, which was refused, and the pool ramped down. The repeat then came, and the pool held 100 kW again.

**Cause.** Only the station checked that the setpoint was still followed, when it made the repeat.

**Fix.** The coordinator checks that too, and that no order has come between.

**Test.** `OrderOfTargetsTest.aLateRepeatDoesNotBringBackAHeldSetpointThatHasRunOut`.
