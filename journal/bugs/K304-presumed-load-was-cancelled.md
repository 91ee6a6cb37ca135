# K304: A restarted coordinator cancelled load that was not there

**Found.** The sweep of 0.8.0.

**Showed.** A maker fell silent, all nodes restarted, and the target fell from 300 to 10 kW. Other units were told to charge, and true power was 3.4 to 4% of the sold power below zero.

**Cause.** `InheritedLoad` left out load against the aim, but not load beyond a smaller aim of the same sign.

**Fix.** It counts only toward what the other units that are out of reach leave of the aim (`Presumption`).

**Test.** `PresumedLoadTest.noUnitIsLoadedToCancelWhatIsOnlyPresumed`.

**Cost.** Load that is really there runs out with its hold, and is not cancelled before.
