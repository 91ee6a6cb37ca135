# N27b: A cut was counted twice if its award grew after the deadline

Found by: a tester of the fix of [N27](N27-followed-part-of-a-cut-target.md).

**Showed.** On a real node with late meters. The award grew 5 s after a cut target was due. Its `short` gave 186 kW of a target of 152, where 95 lacked.

**Cause.** The planner judges an epoch by its newest aim, which was now the whole target. The cut that was added to its lack was the one from before the deadline. A ramp down changes that aim too.

**Fix.** The cut is that of the newest revision, and is judged only while the planner has that revision's aim. A ramp down ends the watch.

**Tests.** `LimitToAwardTest.aCutThatEndsAfterTheDeadlineIsNotCountedTwice` and `norIsTheRampDownTakenForThePartThatIsFollowed`.

**Cost.** None.
