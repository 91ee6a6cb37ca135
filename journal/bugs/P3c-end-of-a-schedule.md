# P3c: Power strayed after a schedule had ended

Found by: a developer who tried to break fixes that others had made.

**Showed.** A schedule outlasted the last target, and ended. Twelve units still gave up to 2.2 kW, which is 3.7% of what was sold, at times between 5 and 13 s later.

**Causes.** The coordinator rested 1.2 s after the deadline of the schedule's last epoch, since its target had run out long before. Loads that cancelled each other then ended one by one with their holds.
And a wind-down in a tiny pool or shard shed less in a round than a unit's least load, so the last of them stayed until the clock ended them.

**Fix.** While units are loaded, such an epoch is kept and wound down like a new target of zero. A round sheds at least one least load on each side.

**Test.** `EndOfAScheduleTest`. In 20 such runs power strays by 1.1 kW at most, for under a second. That is up to one unit's least load in each log, and in three runs it is over 1% of these 60 kW, as [P3](P3-stray-power.md) has it for small pools.

**Cost.** Such a pool rests up to 45 s after its schedule's end, and not 5 s. With twelve units it takes about 15 s.
