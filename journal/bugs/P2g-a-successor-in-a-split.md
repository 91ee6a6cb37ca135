# P2g: A successor gave a split's parent its load back

Found by: a developer, while fixing or checking related bugs.

**Showed.** The coordinator was killed just after a split in two had shifted all load to the first heir. Power then overshot by 29 and 38%, on two seeds of six.
If the successor had itself restarted late in that shift, it overshot by 13 to 49%, in eight runs of eight.

**Cause.** Since [P2d](P2d-a-share-that-has-moved.md) the pool's own log starts at its full weight when it is first heard, which for a successor can be at any time.
The parent took half of the load again, just before its last units were released.

**Fix.** That weight is where the ramp has got to since the replica saw the first heir take over. A replica that has restarted cannot know that.
So a successor also lowers the weight, once, to the part of the power that the parent's units deliver.

**Tests.** In `CloudOutageOvershootTest`, `aSuccessorGivesTheParentNoLoadBack` and `norDoesOneThatHasJustRestarted`. Seven of those eight runs now overshoot by 0.1% at most, and one by 4.2%, as [a split with no fault can](P2e-the-last-units-of-a-parent.md).

**Tried.** Going by the power only while the heir delivers some. An idle pool that got a target just after the failover still overshot by 24%. An idle parent's ramp is now taken to be over.

**Cost.** None.
