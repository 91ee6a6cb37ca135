# P25: A manual target came back after its end

Found by: a tester of the control room's tools.

**Showed.** A manual target's `until` passed while the pool had no majority. When that returned 30 s later, power went from 0 to all 100 kW, and ramped down from there.

**Cause.** The resume was dated when it could be logged, and began a whole ramp from the full power. The ramp of an operator's target was likewise taken up again after an outage in which every hold had run out.

**Fix.** Both rules are in `Timeline`. The ramp of a manual target counts from its `until`. And no ramp is taken up after 4 s in which no coordinator could renew the holds, since that would raise the power.
A failover takes less, so a ramp goes on through one.

**Cost.** Units whose holds outlast such an outage go to zero at once, and not by the ramp.

**Test.** `WhatHasEndedStaysEndedTest`.

**Later.** A tester of the fixes brought a ramp back from 0 to 76 kW, with a restarted node as the next coordinator. It dated the last revision by when it had read its disk. It now takes the earliest that this can have been proposed (`norByANodeThatHasJustReadItFromItsDisk`).
