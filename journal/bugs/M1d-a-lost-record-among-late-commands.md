# M1d: A lost record was taken off for too long while all commands were late

Found by: a developer, while fixing or checking related bugs.

**Showed.** With every command 1.8 s late, a third of the units tripped just as a large revision arrived. The pool's downward energy was paid 1.06% too little, though each unit's was right.

**Cause.** A setpoint whose record is lost is taken off the pool where it pulled against the rest, until the unit's next command and for 2 s at most. That command was looked for at its proposal.
While all are late, it is proposed before the lost one arrives, so it was passed over and the whole 2 s counted.

**Fix.** It is expected as late as the rest, as in [M1b](M1b-all-commands-late.md).

**Test.** `CountedEnergyTest.throughTripsWhileAllCommandsAreLate`, whose run came to have such a trip with [P3d](P3d-holds-that-end-unevenly.md). Twelve seeds of it are now 0.07 to 0.4% low.

**Cost.** None.
