# P1b: An allocation was not what units were told

Found by: the audit.

**Showed.** The audit's `3p` found `allocated_kw`, with what is held, over a band away from the units' setpoints in up to 1% of revisions. In the lab, with commands 1.2 s late on their way to 60% of the units, the worst revision was about two bands off.

**Cause.** A unit whose command was not confirmed in time counted with the last one that was. The later ones could still land, and so could what it was asked blind.

**Fix.** Such a unit counts with the last that it was told, and is no longer asked blind ([P1](P1-substitute-wave.md)). What silent units are asked for in case they hear is still left out, as the docs say ([P1c](P1c-orders-of-silent-units.md)).

**Test.** `AllocatedPowerTest`. In 20 runs with late or lost commands, the worst revision is now a tenth of a band off. The audit's run was not repeated.

**Cost.** That of [P1](P1-substitute-wave.md), whose change it is.
