# P6c: A sound, idle pool is `uncovered` until it has had targets (open)

**Showed.** 100 sound units that had never had a target or any power of their own were shown as `uncovered`. 0.4.0 called them covered.

**Cause.** The fix of [P6](P6-power-in-time.md). Idle units send the same bytes whether or not they sleep, so they count in time only once their kind has shown a start. The small loads that show it need an epoch, and there is none without a target.

**Why the fix stays.** The old answer was worse: it offered 10 MW of a pool that gave nothing for 15 s. The new one errs toward selling less, and 90 s of targets of zero end it.

**Not tried.** An epoch of the coordinator's own for those loads. It would move batteries with no order from the operator, and put that into the record.

**Test.** `InTimePowerTest.soDoesOneThatHasHadNoTarget`, expected to fail.
