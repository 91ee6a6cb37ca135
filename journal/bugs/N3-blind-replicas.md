# N3: Replicas that were behind warned of nothing

Found by: the outside review of 0.4.0.

**Showed.** Two of three nodes came back and waited for the third. Power was zero, and their streams had only heartbeats.

**Cause.** The watch for lapses did not run on a replica that was not caught up, or whose target the units showed to be replaced. It also fell silent once the last target that the replica knew had run out.

**Fix.** The watch always runs. Only a proof, a warning, or the coordinator's word that the pool is at rest (`Verdicts.at_rest`) keeps it quiet for a deadline. A process that knows an epoch and finds no coordinator warns within 2 s of its start.

**Test.** `AReplicaThatCannotJudgeSaysSoTest`.

**Cost.** Needless `unconfirmed` notices from a node that is cut off, also in a pool at rest, and after a slow restart. They go into the record once the node is back, but for those of epoch 0.
