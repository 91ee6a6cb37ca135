# R57: After a restore, a correction took an issued shortfall or stop back (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** After a backup, one pool took targets while no unit answered, and another was stopped. The day was issued, and the cluster restored. `statement` then issued a correction with no shortfall and no stop.

**Cause.** An issue's grounds had only revisions with commands, so the loss of any other did not show.

**Fix.** The grounds have each revision of the pool's own log, with a digest of its target, schedule and order, and [the first after the day](R74-corrections-that-took-trades-back.md).

**Cost.** `grounds.csv` has up to twice the rows. An issue of 0.6.0 has only its old grounds.

**Test.** `CorrectionAfterARestoreTest.norOneThatLacksTargetsWhichNoUnitWasCommandedFor`.
