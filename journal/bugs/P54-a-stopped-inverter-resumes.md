# P54: An inverter that resumed came on top of its substitutes

Found by: the author of [the rule for trips](../decisions/trip-evidence.md).

**Showed.** A quarter of a real pool said that it had stopped, and followed again within 3 s. The pool overshot by up to 3.3%.

**Cause.** Such a unit's standing orders counted for nothing, and a home's next report can be 3 s away.

**Fix.** They count up to 12% of its nameplate, until they are withdrawn. Counting 40%, or all, doubled the time to cover a true trip.

**Cost.** Power is back in the corridor as soon as before, but a true trip of a maker cost 1.75 targets in four runs, where it cost one.

**Test.** `CloudOutageOvershootTest.norForInvertersThatSayTheyHaveStoppedAndThenResume`.
