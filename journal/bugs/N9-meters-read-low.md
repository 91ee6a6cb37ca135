# N9: Meters that began to read 5% low gave a lasting false `met`

Found by: the outside review of 0.4.0.

**Showed.** The planner made up for a loss that was not there, and called a pool `met` that stood 4.5% over its target: 26 times in 4 runs.

**Cause.** The margin for low meters came from the learned gains. A reading that falls short puts a ceiling on its unit, and nothing is learned under a ceiling, so the gains stayed at 1.

**Fix.** Each unit keeps the share of a settled setpoint that it has lately metered, and a change beyond noise counts at once. Unless its agent states an accuracy,
its upper bound is its reading over that share, up to 6% more.

**Tried.** Each unit's learned gain in place of its kind's changed nothing, for the same reason.

**Test.** `MetersBeginToReadLowTest`, 4 of 4 failed.

[N9b](N9b-low-meters-on-moving-units.md) has the units that never settle, and [N9c](N9c-meters-read-high.md) the meters that read high.

**Limit.** A sound unit whose meter reads 10% low sends the same bytes as one that gives 90%, and a unit of 90% with a meter 10% high the same as a sound one. No rule can tell either pair apart.

**Cost.** Weak units that state no accuracy use up a part of the band on its far side.
