# N3b: A waiting replica's first warning came late

Found by: the audit.

**Showed.** In an audit, two of three nodes came back and waited. Their streams had heartbeats for 1.6 s before the first warning, which came 4.25 s into the lapse.

**Cause.** The short grace of a new process held only if it knew an epoch. A replica that waits for its peers has applied nothing.

**Fix.** It holds for any replica whose log has had a term.

**Test.** `AReplicaThatCannotJudgeSaysSoTest.whileItKnowsNoEpochAtAll`.

**Cost.** A restart that finds no coordinator for 1.7 s gives a needless `unconfirmed` of epoch 0.
