# L301: One confirmed table of units ended every node

Found by: the sweep of 0.8.0 (limits 1, Q22).

**Showed.** Three nodes with 512 MB of heap confirmed 330,000 units. All three ran out of heap, and again after each restart, so the other pools stopped too. A tester did the same with 5,000 empty pools.

**Cause.** Nothing compared the units that a node would hold with its heap.

**Fix.** `HeapRoom` knows what a unit and a log need. The catalog refuses a table or a restore by it, and a node starts only the logs that fit. [The decision](../decisions/room-in-the-heap.md) has the numbers.

**Test.** `SmallHeapTest`.

**Cost.** A fleet that was squeezed into under 6 KiB a unit takes no more units until its nodes have more heap.
