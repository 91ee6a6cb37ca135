# P6c: A sound, idle pool is `uncovered` until it has had targets

Found by: a developer who tried to break fixes that others had made.

**Showed.** 100 sound units with no power of their own were shown as `uncovered`, with no target and under targets of zero alike. 0.4.0 called them covered.

**Cause.** The fix of [P6](P6-power-in-time.md). Idle units count in time only once their kind has shown a start. The small loads that show it began only after a minute, did not fit into a small pool's band at all, and were often taken back before the unit had moved.

**Fix.** At a target of zero a trial is left on until its unit has started, and trials make up for each other. A narrow band gets smaller ones. Units that have had no command are tried from the first target on.
They may have had power of their own just before, so three prompt starts vouch for their kind only for 15 s, and trials go on. Pools of 100 and 1,000 units are covered after 22 and 12 s, where they were never and after about 90 s.

**Test.** `InTimePowerTest.soDoesASmallOneWithinHalfAMinute`.

**Cannot be fixed.** With no target nothing is commanded, and a pool that sleeps sends the same reports (`untilThenAPoolOfSleepersLooksJustTheSame`). Calling both covered once offered 10 MW that did not come for 15 s.
Loads of the coordinator's own would move batteries with no order from the operator. So such a pool is called [`untested`](../decisions/untested.md).

**Limit.** Where the band has room for only one or two trials at a time, as with 150 to 300 units, cover can come and go in the first 70 s. A small pool whose units have a minimum power stays `uncovered` until it has had work.

**Cost.** At zero, power strays by up to 0.8 bands in a pool of 60 units, and late meters get some marked notices, from the first target on. If units that sleep all had power of their own just before a node first heard them, they can be offered for 15 s after they have dozed off.
