# L155: A crash beside a full disk stopped quiet pools and the catalog

Found by: a stress test of 0.7.0. The catalog stopped in 11 runs of 14.

**Showed.** One disk of three was full. A second node was killed, and came back 4 s later with its sound disk. Pools at rest took no target, and the catalog no change, until the disk had room.

**Cause.** The leader takes a dead member's vote if another voter is within four entries of its log. In a quiet log a full disk is. The removal then needed that disk to commit, and no other roster could follow it.

**Rule.** At a death the leader logs an empty entry. It removes the member only once that is committed.
A first fix asked only the followers to store it. On real nodes one pool still stopped, and in virtual time a leader on the full disk did the same.

**Cost.** One entry in each log of a dead node, and one more commit before its vote goes. A disk that fills after that still makes [L13f](L13f-two-full-disks.md)'s wait.

**Test.** `DeadMemberTest.aDeadMemberKeepsItsVoteBesideAFullDisk`.
