# N26: `operator_silent` was lost with a coordinator

Found by: a tester of the core.

**Showed.** On real nodes, under an energy schedule. The coordinator was killed as the target ran out. Its successor ramped down, and nobody said so.

**Cause.** The notice follows the commit of the revision that ends the target. A successor took that revision for proof of the notice. It repeated the notice only in a target's first epoch, where the key is the same.

**Fix.** Each replica notes that a revision has ended the target, until the log has a notice of it. A successor tells what is missing. So it does after a restart of all, and for a target that a full record has ended.

**Test.** `EnergyScheduleTest.theOperatorIsCalledSilentOnceThoughNodesAreLostAsTheTargetRunsOut`.

**Rejected.** A notice from every successor. Each would have an epoch of its own, so none would be dropped as a repeat.

**Cost.** If the notice was told and not yet logged, the operator may hear it again under the next epoch.
