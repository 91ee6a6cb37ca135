# N3h: When the last replica was lost, warnings paused for longer than a deadline

Found by: the audit, seed 8509.

**Showed.** Three nodes were down. The last replica warned, was killed 1.8 s later, and warned again 5.4 s after its last word. A fifth node streamed only heartbeats.

**Cause.** That node's [lookout](N3f-no-replica-and-only-heartbeats.md) waited for 3 s of silence, whenever the last warning had been. A node that had started again also counted as heard, before its replica could speak.

**Fix.** A replica says at each tick by when it owes its next proof or warning. A lookout asks for that time, and warns when it comes and no replica has been heard for 200 ms.

**Not chosen.** A shorter silence alone. It would have to be 350 ms, and each hiccup of one node's link would be an alarm.

**Tests.** `RemotePoolWatchdogTest.itStepsInByTheDeadlineWheneverTheReplicasStop` and those after it, and `AReplicaThatCannotJudgeSaysSoTest.itSaysByWhenItOwesItsNextWord`.

**Limit.** The warning is late by the way between the nodes, and by up to 0.2 s if the last replica hangs just before its own. While a replica runs 0.4.0, which does not say, and after the lookout's own pause, the 3 s hold.

**Cost.** A node without a pool's replica asks those that have one twice a second, and every node ten times a second in the 2 s before a warning is owed.
A node that hears no replica at just that moment, as in a short partition, raises an alarm for epoch 0.
