# N99: A shard that was heard again brought its old figures back

Found by: a tester of the fixes, from a lead of a tester of the core.

**Showed.** As a partition of 22 s healed, a pool with shards showed 5,996 kW as `good` for a second, on every node and once in the stored series. It gave nothing.

**Cause.** Any news ends a shard's being lost, but only one in five has a status. Until that came, the status from before the silence was summed as current.

**Fix.** A status has its own age. After 3 s the shard's units count as silent, whether or not the shard is heard.

**A woken node** showed figures of 5 to 6.5 s ago as `good` for a moment. They are now [`unknown`](I74-at-rest-by-the-clock.md).

**Test.** `UnheardShardTest.aShardThatIsHeardAgainDoesNotBringItsOldFiguresBack`.
