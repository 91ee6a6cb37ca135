# P55: A shard that was lost just after a failover was replaced at once

Found by: a tester of histories.

**Showed.** A shard lost its new leader 0.9 s after the old one, and the pool overshot by 3.7%.

**Cause.** Each leader began with an empty `RunDown`, so it told the pool that nothing would be left of its load.

**Fix.** Every replica keeps the run-down, from the commands that it sees committed. **Cost:** followers do that work too.

**Left.** A replica that has just started has seen none.

**Test.** `CloudOutageOvershootTest.aShardThatIsLostJustAfterAFailoverIsNotReplacedWhileItDelivers`.
