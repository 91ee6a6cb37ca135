# N27: The followed part of a cut target was never judged

Found by: a tester of the core.

**Showed.** On real nodes, with `limit_to_award`. A derated pool reached 38 of 250 kW. The operator heard only of the cut: `unconfirmed` by 2 kW, or `short` by 25.

**Cause.** A cut target has its verdict at once, when the corridor still reaches back to the target before. Nothing looked at it again at its deadline.

**Fix** (`CutWatch`). From the last call until the meters have had their time, the coordinator judges the part that is followed. A miss is told with `repeat` 1, and so is a doubt that adds more than a band to the cut.
Followers keep the list too, so a successor goes on with it.

**Tests.** `LimitToAwardTest.aMissOfThePartThatIsFollowedIsToldByTheDeadline` and `orOnceLateMetersShowItEvenToASuccessor`.

**Cost.** A cut target can have up to two more notices.
