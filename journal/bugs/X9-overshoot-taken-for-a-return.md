# X9: A checker took a schedule's overshoot for the return of an old target (fixed)

Found by: the seeded market runs, seed 9200023.

**Showed.** `STAYS_OUT` broke: a target of -0.4 kW had run out, and 17 s later power was 1.5 kW beyond the schedule.

**Cause.** The checker's. Those revisions have a target of zero. The schedule's first step was overshot for 0.7 s, which is [P4g](P4g-units-with-no-lag.md), and any moment beyond the schedule counted as a return.

**Fix.** For 10 s after a schedule has moved, power must stay beyond it for 2 s to count. At other times any moment still does. The log is now checked too: once a target has run out, no revision may follow it again, however small it is or however briefly.

**Cost.** In those 10 s, a briefer return that is not in the log passes unseen.

**Test.** `RunOutTargetStaysOutTest.theOvershootOfAScheduleIsNoReturn`.
