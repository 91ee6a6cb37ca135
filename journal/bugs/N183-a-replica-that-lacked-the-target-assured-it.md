# N183: A replica that lacked a target kept the accepting node from warning of it

Found by: node seed 1410150, whose first verdict came 1.4 s after a deadline. That seed does not replay, so the cause was found by reading, and then shown by a script.

**Showed.** A node with no replica passed a target on. The two replicas that stored it were then lost, and no node spoke of it by its deadline.

**Cause.** The third replica was behind, and warned of the target before. Each warning assures a deadline, and the accepting node takes the longest time that any replica assures.

**Rule.** For a deadline after a node has accepted a target, only a replica that knows its epoch assures that node of anything.

**A word from before the target** at first still counted, so the warning could be late by the target's age. Fresh seed 9110242 showed that on 317bc529: a target was 1.1 s old when it was accepted, just after a warning of the one before, and then all three replicas were lost. Such a word now holds only until the new target's deadline.

**Test.** `HealingTest`, with `aNodeWarnsOfATargetThatItPassedOn`, and `RemotePoolWatchdogTest.andByTheDeadlineOfATargetThatWasOldWhenItWasAccepted`.

**Left.** A target that is accepted with under a second of its deadline left is not covered, since the replicas cannot be asked again in time. Nor is an answer to a question from the very millisecond of the acceptance.
