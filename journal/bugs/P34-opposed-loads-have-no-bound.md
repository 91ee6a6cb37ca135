# P34: Opposed loads had no bound

Found by: a tester of power.

**Showed.** Loads against the target reached 45% of what was sold on a smooth signal. They cause [P3d](P3d-holds-that-end-unevenly.md), most of [P2](P2-same-power-twice.md), and what is left of [P1](P1-substitute-wave.md).

**Cause.** A fall that slow units cannot make in time is met by setting quick ones against them. If no revision follows, only holds end either side, and whole units cannot end in step.

**Fix.** [A bound on the load in each direction](../decisions/a-bound-on-opposed-loads.md), which has the cost and what else was tried. It is 4% of the sold power in a small log, and grows with the units.

**True power** against the target was still up to 6.7% in a small pool, with setpoints of 4%. It peaked 4 s after the fall, as homes that ring swung past zero. Their learned swing now comes off the load that may cancel tails, which leaves about 4%.

**A large log** of homes with late meters keeps its bound of 60%, since a lower one cost it 7 to 10 points of delivery. Nothing new was tried. The harm is stray power when the majority is lost, which [P3d](P3d-holds-that-end-unevenly.md) keeps open.

**Tests.** `opposedLoadsHaveABoundWithProcessorToSpareToo` and `soHasTruePowerAgainstTheTarget` in `HarmlessAsTheLastTest`.
