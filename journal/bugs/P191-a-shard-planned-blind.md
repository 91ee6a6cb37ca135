# P191: A shard planned on reports that it had not read for seconds

Found by: fresh seed 1005010014 of the overloaded nodes. Seeds 1001400017, 1001410021 and 1001510064 broke the same check on earlier commits, and do not replay.

**Showed.** Every node's routine work waited for 3 s, and a shard loaded two units.

**Cause.** Only a coordinator asked whether its picture was stale. Its node had set other pools aside, so its own ticks went first and it took a target. Its shard's leader, on another node, was 3 s behind.

**Rule.** A shard whose picture is stale commands no unit but for a stop. It logs a new share as short, so that its pool can answer the target and warn.

**Test.** `SheddingTest.norDoesAShardCommandAnyUnitOnOne`.
