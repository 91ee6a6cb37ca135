# K307: A new shard's kept load was left out until its first epoch

**Found.** `LoadOfRetiredSlotsTest`, while it was being written.

**Showed.** Silent units kept 200 kW under a target of 200. As the last shard took over, the pool gave 222 to 248 kW for up to 4 s.

**Cause.** The parent stops counting once its heir owns the units, and the heir can be given no share until the next epoch. `ShardAllocator` allowed only for the load of shards that are lost.

**Fix.** It allows for the kept load of every shard that can be given no share.

**Test.** `LoadOfRetiredSlotsTest.itGoesToOneHeirOfASplit`.

**Cost.** None known.
