# P34: Opposed loads have no bound (open)

Found by: a tester of power.

**Showed.** Loads against the target reached 45% of what was sold on a smooth signal. They cause [P3d](P3d-holds-that-end-unevenly.md), most of [P2](P2-same-power-twice.md), and what is left of [P1](P1-substitute-wave.md).

**Cause.** A fall that slow units cannot make in time is met by setting quick ones against them. If no revision follows, only holds end either side, and whole units cannot end in step.

**Fix, in part.** There are none [while the next revision is known to be in doubt](../decisions/harmless-as-the-last.md).

**Tried.** A bound of 5% at all times cost 0.1 points of delivery, but failed the gate: runs with a wild overshoot went from 7 to 16 of 860. Why is not traced. Bounds of 12, 15 and 25% were no better.

**Test.** `HarmlessAsTheLastTest.opposedLoadsHaveABoundWithProcessorToSpareToo`, expected to fail.
