# X26: A warning can state less than the setpoints left out

Found by: a reader of the changed `UnallocatedTargetTest`.

**Showed.** A target's first setpoints left 5 kW out. At its last call the estimate doubted 2 kW, and the only notice stated that. 0.6.0 told the 5 kW at once. It was seen with a scripted planner only.

**Cause.** The notice of a gap now waits until its target is on track. One that never is gets the estimate's warning, which does not look at the gap.

**Fix.** A first `unconfirmed` states the gap if that is more than its own doubt.

**Test.** `UnallocatedTargetTest.aSmallerDoubtOfItsOwnHidesNoPartOfIt`.
