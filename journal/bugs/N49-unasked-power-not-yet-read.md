# N49: A target can be `met` before a unit's own power shows (open)

Found by: the lab, with the faults that N40 to N42 brought.

**Showed.** Idle units behind meters that are 4 s late begin to charge by themselves. The next target is `met` before any reading shows that.
With a standby draw that begins at once in a real pool of 200 units, 48 runs had 3 false `met`. Those were not traced: a draw within the noise of the summed readings can also take seconds to show.

**Cause.** From its last reading on, the proof bounds a unit by that reading and its orders. A silent unit is bounded so for as long as it is silent.

**Not tried yet.** Give `met` only for an instant that every answering unit has been read past. Each `met` would then wait for the pool's slowest meter.

**Test.** `UnaskedPowerTest.noTargetIsMetBeforeLateMetersCouldShowPowerOfAUnitsOwn`.
