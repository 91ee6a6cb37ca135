# P6d: Sleepers overshot a small target as they woke

Found by: a developer, while fixing or checking related bugs.

**Showed.** 300 units that take 20 s to wake were asked for 24 kW, and gave 73 kW for a moment.

**Cause.** [P6b](P6b-sleepers-strayed-at-zero.md) limited the loads that wake units only within a band of zero. Just beyond it they came to several times the target, and there was too little load to take off.

**Fix.** At any target, units on their way hold at most what it has beyond its band, and a quarter of the band. That pool now stays in its band, but [others do not](P6e-other-sleepers-overshoot.md). Targets of 6 and 12 kW are passed by up to 1.25 bands.

**Test.** `InTimePowerTest.sleepersThatAreAskedForLittleDoNotOvershootAsTheyWake`.

**Cost.** Under a small target the reserve is woken more slowly.
