# S315: True power of a pool with shards can pass its award (open)

Found by: an earlier test, which gave it a ceiling (Q32 of the sweep of 0.8.0).

**Shows.** A pool of 120 real units in three shards is cut to its award. On the worst five of 240 seeds its true power passes the award by 0.45 to 0.85%, for 0.7 to 1.7 s. That is within the band. None of the first 60 seeds passes it, with shards or without.

**Cause.** Not traced. Each shard stands 0.4 of its band inside its share, and its setpoints may make up for units that it takes for weak.

**Not tried.** Standing further inside would cost delivery at every award, where a target can already be missed by 5%.

**Test.** `OvershootWithoutFaultTest.aPoolWithShardsNeverPassesItsAward`, marked.
