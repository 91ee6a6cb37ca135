# P3f: A suspended unit that had lost its commands was sent its former load

Found by: the node world, seed 57.

**Showed.** Four seconds after `units suspend` was confirmed, the unit applied a command for 376 W.

**Cause.** A unit that is out of reach is told to do what it is presumed to do anyway, so that it does not matter whether it hears. That left out only retired units.
This one had missed its zero, and had a hold of 8.4 s, so it was sent its old load for the rest of that hold.

**Fix.** A unit that is out of service is only ever sent zero, whether it is probed, renewed after a failover, or has its hold fitted.

**Test.** `AmendedUnitsTest.aSuspendedUnitThatLosesItsCommandsIsNotSentItsFormerLoad`, which fails without the fix.
