# N3f: With no replica running, the other nodes streamed only heartbeats

Found by: the audit.

**Showed.** In two audits no warning came for 8 s and for 4.7 s while power was off its target, and some node's stream had its heartbeats.

**Cause.** That node had no replica of the pool. In the first run all three replicas were killed. In the second one was killed, one was starting, and the third warned 0.4 s after its pause, but the listener took 4.7 s to connect to it again.
The docs left this to the operator ("while no replica is heard"), who would have to follow where replicas move. A node whose own replica was stuck or had failed was as silent.

**Fix.** `Lookout`, on every node, says `unconfirmed` for epoch 0 once none of a pool's replica nodes has answered for 3 s, or its own replica has not been at work for that long, and again in each deadline.

**Test.** `RemotePoolWatchdogTest`, and on real nodes `ClusterTest.aNodeWithoutThePoolWarnsWhenNoReplicaIsLeft`.

**Found later.** The 3 s counted from the last replica's loss, and not from its last warning: [N3h](N3h-gap-until-the-lookout.md).

**Limit.** A node cannot know that a listener has lost a replica which runs.

**Cost.** Two small calls a second to each node that has a pool which this one lacks. A pool that never had a target is warned of too.
