# P59: One direction's energy was over 0.5% short through trips

Found by: `CountedEnergyTest`, whose seed 8 passed before [the bound on loads](../decisions/a-bound-on-opposed-loads.md) changed its run.

**Showed.** 4.472 kWh down were stated for 4.500 by the meters. That is within the stated bounds.

**Cause.** A unit that trips is paid up to its last note. In all eight runs, each direction is 10 to 42 Wh short. This one has a third of the usual energy.

**Fix.** Much of it was [the fit of its largest unit's ramp](M28b-long-falls.md), which is mended. It is now 0.47% short.

**Test.** `CountedEnergyTest.soItDoesForAnOwnerOfOneUnit`, which has that seed again.
