# G401: Starved replicas made the same segment again

Found by: the sweep of 0.8.0, whose profile of a starved node gave sealing 9%. The last case below came from the new test.

**Cause.** A replica could not tell a slow peer from a dead one, and did the peer's part after about a second. A coordinator whose file nobody had confirmed encoded it anew, only to read it back.
And a slow third replica lost its downloaded file if the seal came between checking and storing it. It then fetched the file again, and decoded and hashed every row.

**Fix.** A replica says when it is at work, and its peers then wait up to 10 s longer. So does one whose own node is strained. The coordinator reads back the file that it has. The third replica checks and stores in one step.

**Tests.** `SealedOnceTest.aSlowReplicasPartIsNotDoneTwice` for each of the three, `aStrainedFollowerLeavesItsTurnToTheOther` and `aFollowerWhoseDiskHangsIsNotAwaitedForGood`. They came with the fix. Its first version had strained replicas wait 20 s for a dead follower at every cut, which `strainedReplicasDoNotWaitForAFollowerThatIsDown` now covers.

**Cost.** While a replica's disk hangs, a seal for which it has the turn comes 10 s later. A backup waits for that. A peer that is slower still has its part done again.
