# P5: A meter's lag of over 10 s was accepted and cut

Found by: the outside review of 0.4.0.

**Seen.** With a lag of 15 s and no fault, the pool overshot by 75 to 106%.

**Cause.** The desk took up to 60 s, and the planner used 10 s at most.

**Fix.** Both use one limit. The desk refuses a new lag over 10 s. A stored one, or one from a backup, is kept with a warning, and the planner gives that unit no load.

**Tests.** `VeryLateMeterTest`, and `FleetDeskTest.aMeterTooLate...`.

**Cost.** Such units' power is no longer offered.
