# N25: A cut target was still `short` after it had run out

Found by: a tester of the core.

**Showed.** On real nodes, with `limit_to_award` and an energy schedule. After `operator_silent` the pool held its schedule, and was called `short` by the former cut every 3.4 s.

**Cause.** The schedule keeps the lapse watch awake, and that took the last revision's cut whatever had become of its target.

**Fix.** A target that has run out has no cut.

**Test.** `LimitToAwardTest.aCutIsNoLongerToldOnceItsTargetHasRunOut`.

**Cost.** None.
