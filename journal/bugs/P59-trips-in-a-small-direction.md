# P59: What trips lose can be over 0.5% of one direction's energy (open)

Found by: `CountedEnergyTest`, whose seed 8 passed before [the bound on loads](../decisions/a-bound-on-opposed-loads.md) changed its run.

**Showed.** 4.472 kWh down were stated for 4.500 by the meters. That is within the stated bounds.

**Cause.** A unit that trips is paid up to its last note. In all eight runs, each direction is 10 to 42 Wh short. This one has a third of the usual energy.

**Fix.** None has been tried. It would mean paying for energy that no record shows.

**Test.** `andInADirectionWithLittleEnergy`, with that seed and limit, expected to fail.
