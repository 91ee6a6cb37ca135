# P2g: A successor gave a split's parent its load back

**Showed.** The coordinator was killed just after a split in two had shifted all load to the first heir. Power then overshot by 29 and 38%, on two seeds of six.

**Cause.** Since [P2d](P2d-a-share-that-has-moved.md) the pool's own log starts at its full weight when it is first heard, which for a successor can be at any time.
The parent took half of the load again, just before its last units were released.

**Fix.** That weight is where the ramp has got to since the replica saw the first heir take over.

**Test.** `CloudOutageOvershootTest.aSuccessorGivesTheParentNoLoadBack`.

**Not covered, by reading.** A replica that restarts during the split counts the ramp from its start. If it coordinates within 10 s, the parent still gets some load back.

**Cost.** None.
