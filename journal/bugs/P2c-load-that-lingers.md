# P2c: Load was handed over while slow units still carried it

Found by: a developer, while fixing or checking related bugs.

**Showed.** A split of the real fleet at 90% overshot by 4.8%, and so did the return of a paused shard.

**Cause.** A share was raised as soon as the giver had committed a lower one. The giver's load was on slow units, and the taker's quick ones were there seconds sooner.

**Fix.** Each shard says how much of its power is slow to go (`lingering_w`). `Sharing.grantable` holds back that part of what the shards' forecasts show beyond their shares a second later, less half a band.

**Test.** `CloudOutageOvershootTest.theShardsOfASplitTakeNoLoadThatSlowUnitsStillCarry`. Eight seeds of that split had no overshoot.

**Tried.** Holding back all of the excess. A forecast can be older than the share that was just lowered, so a split of quick units then missed 8 targets.

Shards that recovered from slow links overshot for another reason: [P2d](P2d-a-share-that-has-moved.md).

**Cost.** On eight seeds, a pause of 3 s on the real fleet went from 88.1 to 85.6%. A split of it went from 92.1 to 94.3%, and one of the ideal fleet stayed at 100%.
