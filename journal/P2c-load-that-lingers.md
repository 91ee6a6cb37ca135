# P2c: Load was handed over while slow units still carried it

**Showed.** A split of the real fleet at 90% overshot by 4.8%, and so did the return of a paused shard.

**Cause.** A share was raised as soon as the giver had committed a lower one. The giver's load was on slow units, and the taker's quick ones were there seconds sooner.

**Fix.** `Sharing.grantable` also holds back what the shards' own forecasts say that they will deliver beyond their shares a second later, less half a band.

**Test.** `CloudOutageOvershootTest.theShardsOfASplitTakeNoLoadThatSlowUnitsStillCarry`. Eight seeds of that split had no overshoot.

**Tried.** Without the half band, splits of the ideal fleet lost 2.5 points. With a whole band, slow links between nodes still overshot by 3.9%.

**Cost.** On eight seeds: a split of the ideal fleet 100 to 98.2%, of the real one 92.1 to 94.3%, and a pause of 3 s on the real one 88.1 to 85.0%.
