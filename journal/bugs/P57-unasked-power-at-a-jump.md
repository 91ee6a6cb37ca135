# P57: A jump can bring over 3% of unasked power (open)

Found by: judging [the ceilings' cases](../decisions/ceilings.md) by unasked power.

**Showed.** With no fault, up to 7% of the sold power for a second or two: in about one run of ten where every unit rings by 30%, and in one of a hundred with 40 real units.
So do 10 of the gate's 870 runs, in six families, and the worst by 8.9%.

**Cause.** In the three runs that were traced, the estimate was 9 to 10% of the sold power off true power. It had learned too little ringing, or took units for slower than they were.

**Tried.** [The bound on loads](../decisions/a-bound-on-opposed-loads.md) took such runs from 5 to 2 of 24, and from 5 to 1 of 100. Staying short by the readings' recent errors left the worst as it was, and cost slow fleets 16 points.

**A pool's first target** is passed by up to 12% if every unit rests for 2 s before it turns, and by 3.5% with meters that are read once a second. Nothing is learned yet, so lagging units are asked for more, and then catch up at once.
Staying short by 1.5 times the readings' errors, up to 35% of what is on its way and only in the first 10 s, took both under 2%. It is not in: it slowed every pool's first target, and cost `SubstitutionTest` one.
Doing so only after errors of 8% of the sold power left 4%. Less overdrive changed nothing.
On real processes, a tester of the fixes saw 24 such homes pass their first large reversal by 30%, and once a first target behind slow meters by 39%.

**Tests.** `noJumpBringsUnaskedPower` and `aPoolsFirstTargetBringsNoUnaskedPower` in `OvershootWithoutFaultTest`, expected to fail.
