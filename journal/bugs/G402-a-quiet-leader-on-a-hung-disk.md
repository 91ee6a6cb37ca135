# G402: A quiet log stayed on a hung disk

Found by: `HealingTest`'s story `aHungDiskIsReplaced`, once [cuts came at other times](G400-all-pools-sealed-at-once.md).

**How it showed.** Two idle pools whose coordinator's disk hung were not moved after three minutes, as the other four were. When a second node was lost, one of them took no target.

**Cause.** The leader logged a cut, its followers committed that, and its own write hung. A leader looks at its disk only in a step of its log, and a quiet log took none for 103 and 137 s.
So it did not hand over. It did not count as ready either, and the catalog moves no log without a ready coordinator. Before, the story's idle pools wrote nothing until they had been moved. Any entry of a pool at rest could have done the same.

**Fix.** A leader with a write under way has one timer, which gives it a step 5 s later.

**Test.** That story, unchanged. It failed from 6758fb4c9 until this fix.

**Cost.** One timer every 5 s for each log that a node leads and that is being written.
