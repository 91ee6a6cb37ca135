# N4: A schedule that ran alone was not watched

Found by: the outside review of 0.4.0.

**Showed.** All units tripped under a schedule with no target, and the first notice came after 295 s. A step that found no coordinator got none.

**Cause.** A doubt was dropped if its size was within the schedule's band, and a blind planner sized it by its forecast. Nothing compared the log with the schedule.

**Fix.** Once the target has run out, `Aim` has the schedule's band, so only a proof keeps the watch quiet. `ScheduleWatch` voids proofs from the time that the log falls behind the schedule.

**Tests.** `ScheduleAloneIsWatchedTest`, and the two tests of steps in `EnergyScheduleTest`.

**Cost.** A pool with one log also steers within that wider band. With a deadline under 4 s, a missed step is still told only within 4 s, since a sound coordinator may wait 2.5 s for a target.
