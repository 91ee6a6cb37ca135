# N45: Cover ignored the energy that the owners use

Found by: a tester of the verdicts of 0.6.0.

**Showed.** Nearly full homes charged from their sun. The pool was `covered` downward for 45 minutes, and failed after two.

**Cause.** Power was net of the baseline, and energy was not.

**Fix.** Lasting and sellable power come from `Charge.sustainedWatts`, which takes off a baseline that runs the same way.

**Cost.** The present baseline is taken to last, so four hours' sellable power is too low before it ends.

**Test.** `OfferedPowerTest.roomThatTheOwnersSunWillFillIsNotOffered`.
