# P34: Opposed loads have no bound (partly open)

Found by: a tester of power.

**Showed.** Loads against the target reached 45% of what was sold on a smooth signal. They cause [P3d](P3d-holds-that-end-unevenly.md), most of [P2](P2-same-power-twice.md), and what is left of [P1](P1-substitute-wave.md).

**Cause.** A fall that slow units cannot make in time is met by setting quick ones against them. If no revision follows, only holds end either side, and whole units cannot end in step.

**Fix.** [A bound on the load in each direction](../decisions/a-bound-on-opposed-loads.md), which has the cost and what else was tried. It is 4% of the sold power in a small log, and grows with the units.

**Left.** A large log of homes with late meters may still have 60%. Its stray power is bounded by [its holds](P3d-holds-that-end-unevenly.md) alone.

**Test.** `HarmlessAsTheLastTest.opposedLoadsHaveABoundWithProcessorToSpareToo`. It sums setpoints. True power against the target is up to 6.7%, most likely since homes that were told to stop rest or swing on their way.
So `soHasTruePowerAgainstTheTarget` is still expected to fail.
