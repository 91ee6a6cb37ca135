# S5g: A rest before a reversal became the baseline

Found by: a tester of the fix of S5f.

**Showed.** A battery gave its house 1.5 kW, and stood still for 20 s before each change of sign. After a load of charging, up to 13 targets of 1 kW were `met` while it gave -0.5 kW, and 8 Wh were paid for none.

**Cause.** [S5f](S5f-full-under-a-setpoint.md) took that standstill for an empty battery and released it. Its own control had to wait too, so the new baseline was zero. Any other release in such a rest had always done the same.

**Fix.** For 30 s after it was steered against its baseline, a standstill is neither an empty battery nor a baseline. A unit that is released then is withdrawn until it moves, or that time is over.

**Test.** `TrueDeliveryTest.aRestBeforeAReversalIsNoBaseline`.

**Cost.** Such a unit is withdrawn for up to 32 s, also if its house has only fallen to zero meanwhile. A battery that rests for longer has the old fault, so check that on a bench.
