# L18b: A change that lay in its client's link undoes a later one (open)

Found by: a tester of the fix of [L18](L18-overtaken-change.md).

**Showed.** On three real nodes. A relay held a request for 7 s. Its client gave it up, sent it to another node and corrected it. The first then arrived, and was made.

**Cause.** A request is dated by its arrival at a node's machine.

**Why it is open.** A request that was held and one that has just been sent are the same bytes at the same time, so no node can tell them apart. The client's close is no proof either, since it may come later or never.
Only the client can say, by giving the version that it last saw. That is a new part of the interface, and was not built.

**Test.** `OvertakenChangeTest.norOneThatLayInItsClientsLink`, expected to fail.
