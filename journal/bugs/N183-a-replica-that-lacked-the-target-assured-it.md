# N183: A replica that lacked a target kept the accepting node from warning of it

Found by: node seed 1410150, whose first verdict came 1.4 s after a deadline. That seed does not replay, so the cause was found by reading, and then shown by a script.

**Showed.** A node with no replica passed a target on. The two replicas that stored it were then lost, and no node spoke of it by its deadline.

**Cause.** The third replica was behind, and warned of the target before. Each warning assures a deadline, and the accepting node takes the longest time that any replica assures.

**Rule.** For a deadline after a node has accepted a target, only a replica that knows its epoch assures that node of anything.

**Left.** A word that was given before the target came still counts. It ends within a deadline, so the warning can be late by the time that the acceptance took.

**Test.** `HealingTest`, with `aNodeWarnsOfATargetThatItPassedOn`.
