# C401: Cold code is taken for an overload

Found by: the sweep of 0.8.0, as a part of Q17, and a run of `whole-target` on nine machines.

**Showed.** Three nodes with 2,400 units restarted on one core. Just as pools began to accept targets, half of them or more were set aside, and refused for a further 14 s or more.
At full size, nodes that had not finished their warm-up set 107 pools aside at their first targets, minutes after their start.

**Cause.** [P239](P239-a-restart-taken-for-an-overload.md) excused a replica for 10 s from its start, or until it took one target. But code is compiled by work, and not by waiting, and one target does not warm it.

**Fix.** A process that has not finished a rehearsal sets no pool aside in its first 30 s of targets (`ColdCode`). It sheds other work as before. Seeded worlds have no compiler, and are unchanged.

**Test.** `StartIsNoOverloadTest.coldCodeHasHalfAMinuteFromItsFirstTargetThoughSomeAreTaken`.

**Cost.** A cold node that really is too small serves all pools badly for those 30 s, where it would have served some well. A pool's priority counts only afterwards.

**Q17 is not mended by this.** No pool is set aside any more, but with a third of a core for each node the script still fails. [Cold nodes](../decisions/cold-nodes.md#q17-three-cold-nodes-on-one-core) has the runs and the trace.
