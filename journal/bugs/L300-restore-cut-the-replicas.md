# L300: A restore beside one dead node cut every pool to two replicas

Found by: node seed 1009130366, traced in the sweep of 0.8.0 (Q38).

**Showed.** One node crashed as a restore began. The restore exited with 0, and every pool had two replicas long after that node was back. One more crash would have stopped them.

**Cause.** A group starts only once all its founders run. So the restore drained a node that did not, and pools were sized by the nodes that were left. Only a person's `nodes resume` undid that.

**Fix.** The node stays a member, and the pools keep their wanted number. They are founded on the nodes that run, and the usual moves add the third replica when its node is heard. A tester found that pools which only today's table has still waited for the node, so they are placed the same way. A cluster that really has fewer nodes still cuts the number, with a warning.

**Test.** `SavedFleetTest.aNodeThatIsDownDuringTheRestoreGetsItsReplicasWhenItIsBack`.

**Cost.** None.
