# S313: Slow load stayed on beside silent units that already filled the target

Found by: the author of a fix of kept loads.

**Showed.** Silent slow units held 96 kW, which was all of the target. Those that answered kept 33 kW beside it for minutes.

**Cause.** Load beyond the target comes off slowly, since quick units cancel it meanwhile. They never cancel a silent unit's.

**Fix.** If over two bands of the excess are silent units' load, the others' comes off at once.

**Test.** `MixedPoolsTest.noLoadIsLeftOnBesideSilentUnitsThatFillTheTarget`.

**Cost.** The targets of the next minute are missed, as they were already.
