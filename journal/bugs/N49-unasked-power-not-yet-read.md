# N49: A target can be `met` before a unit's own power shows (partly open)

Found by: the lab, with the faults that N40 to N42 brought.

**Showed.** Idle units behind meters that are 4 s late begin to charge by themselves. The next target is `met` before any reading shows that.
With a standby draw that begins at once in a real pool of 200 units, 48 runs had 3 false `met`. Those were not traced: a draw within the noise of the summed readings can also take seconds to show.

**Cause.** From its last reading on, the proof bounds a unit by that reading and its orders. A silent unit is bounded so for as long as it is silent.

**Fix, in part.** A target is `met` only by an instant that every answering unit has been read past. The wait is at most 12 s.

**Cost.** Each `met` waits for the pool's latest meter. Its median time went from 2.1 to 2.6 s with 500 ideal units, and from 6.1 to 10.6 s with 500 real ones. There none now comes by the deadline, where a quarter did. As many come in the end. A real pool at rest now gets a marked notice for each target too.

**Left.** A silent unit sends the same, nothing, whether or not it begins to give power of its own. Only its nameplate bounds it, and then no large pool would ever have a `met`.

**Paced units.** At first a unit was not waited for while it was itself asked to report seldom, as idle ones are in a pool of 2,500 or more. It now is (`PacedUnitsTest`).
That costs time: of the targets of 3,000 ideal units, 30% have their `met` by the deadline, and not 97%. The others get a marked notice first.

**Tests.** `UnaskedPowerTest.noTargetIsMetBeforeLateMetersCouldShowPowerOfAUnitsOwn`. `norWhileTheUnitsThatBeginToGiveItAreSilent` is expected to fail.

`TwinFleetsTest` shows that the two silent fleets get the very same notices, and holds the bound: once the units report, no `met` is false, and an alarm comes within a deadline.
