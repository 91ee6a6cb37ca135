# N3e: A restarted coordinator said `restored` far off the target

Found by: the audit.

**Showed.** In an audit, power had been 170 of 420 kW for 15 s. The former coordinator came back, caught up, and said `restored` within 4 s.

**Cause.** Its former process had proposed the target, and that clock is gone. So the entry seemed as young as its arrival, and the planner's corridor reached back to the target before for one more deadline.
Later revisions showed the true age to the watch, but not to the planner. This was worked out from the audit's timeline, and the test gives the same notices.

**Fix.** The watch takes no proof from a time at which the planner's corridor was too wide by the log.

[N3g](N3g-met-after-the-deadline.md) has `met` under the same wrong date, and the case with no later revision.

**Not taken.** Aiming the planner again: it takes a second aim in one epoch for a wind-down.

**Test.** `AReplicaThatCannotJudgeSaysSoTest.norDoesPowerThatWouldBeOnItsWayIfTheTargetWereAsYoungAsItsEntrySeems`.

**Cost.** Such a replica has no proof of its own for one deadline after it has caught up.
