# R19: A second `restore` said "Restored", and left the record without its segments

Found by: a tester of upgrades and operations, by reading.

**Showed.** In a test on a real node. A restore gives the segments to one replica, and the log only their last link. If that replica lost its disk before a peer had fetched them, no node had them. Run again, `restore` sent nothing and exited with 0.

**Cause.** A log that was not blank counted as done, in the command and in the route that takes a segment.

**Fix.** A log says whether the replica that answers is whole. If it is not, and carries on from this very backup, the segments are sent again. The node stores those that it lacks or has damaged, and checks them against the chain.

**Test.** `BackupTest.aRestoreThatIsRunAgainBringsSegmentsThatNoReplicaHas`.

**Cost.** A restore that is run again while replicas still copy sends that log's segments once more.
