# N180: Warnings paused for 5 s while all nodes started again

Found by: fresh node seed 5010143.

**Showed.** After a blackout two nodes with no replica warned. A replica's node then started, and no node warned for 5.1 s.

**Cause.** A node with no replica counts down from the last time that a replica has assured. It had heard none since its own start, so it only asked whether their nodes answered. One did, and its timer was still looking for a coordinator.

**Rule.** The first word is owed within a deadline of the start, like any other. The excuse was for replicas of 0.4.0, which assured nothing.

**Test.** `RemotePoolWatchdogTest.andIfNoneHasSpokenSinceItsOwnStart`. Two older tests there had replicas that answered and never assured, and asked for silence. Their replicas now assure, as all that run do.
