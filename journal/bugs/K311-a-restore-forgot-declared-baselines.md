# K311: A restore forgot the declared baselines that its backup had

**Found.** The sweep of 0.8.0.

**Showed.** With a lead of 60 s, the houses fell by 20 kW after a backup, and the cluster was restored. Power beyond the announced baseline was 40 kW for 60, with 20 of 20 targets `met`.

**Cause.** A restored log began with no declared values, and so went by the live baseline.

**Fix.** Its `Restoration` has those that the chain declared ahead (`ChainEnd`), and every replica takes them into its state with that entry.

**Test.** `EndOfARestoredChainTest.theBaselinesThatWereDeclaredAheadStand`.

**Cost.** A new field of a stored entry, which 0.8.0 passes over. Values that were announced after the backup are lost with the rest of that time.
