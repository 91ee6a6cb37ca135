# X25: A starved node was given three rounds to notice, and not five

Found by: seed 1000000003 of the overloaded nodes.

**Showed.** "node 2 is starved, and sheds only [READING, SEALING, REPORTS]".

**Cause.** The checker's. A backlog of 200 ms began 0.15 s after one of 3,050 ms had ended. The node's tick still waited behind the first for 2.2 s, of the 3 s that stand for five rounds. It shed all in its fourth round.

**Fix.** The first round is as long as it truly is. Nothing changes where no longer backlog is still draining.
At first that wait, and the one for a node that was drained of its replicas, put off the look at all nodes. A reader found that looser. Each now spares only its own node.

**Test.** That seed.
