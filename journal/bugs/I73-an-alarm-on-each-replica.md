# I73: Each replica gave one alarm an id of its own

Found by: seed 1000000058 of the overloaded nodes.

**Showed.** After a blackout, three nodes showed the same `at_risk` under three ids, for a tenth of a second.

**Cause.** Any replica warns that a shard may not have stored its setpoints. Each also raised the alarm for that, and so gave its timer's alarm a coordinator's cause.

**Fix.** A follower only tells the notice.

**Test.** `ShardInDoubtTest`, and that seed. Both fail without the fix.
