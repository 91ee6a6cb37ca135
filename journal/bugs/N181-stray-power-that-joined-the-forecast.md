# N181: A miss of 7.6 kW was "not known yet" at its deadline

Found by: fresh seed 4005020308 of the nodes with kept setpoints.

**Showed.** An inverter kept 8 kW of charge after its agent had died, and a target to discharge was missed by nearly as much. Its alarm came 0.7 s after the deadline, with prompt meters.

**Cause.** The estimate had touched the target while that load was stray power. The next target was to charge, so the load became a part of the forecast, and was stray no more. A verdict doubted all its moments by the stray power of the last, which was none.

**Rule.** Each moment is also doubted by its own stray power.

**Test.** `VerdictsTest.anEstimateThatStrayPowerPutInDoubtHasNotReachedItsTarget`.
