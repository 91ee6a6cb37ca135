# L20: A node that started with a wrong clock erased awards and grid limits

Found by: node seed 102725, and then a tester on real processes.

**Showed.** One node of three started two days ahead, and got two tables before it had reached a peer. Both were confirmed. Today's award and another area's limit of zero were gone.

**Cause.** The agreed clock begins as the machine's. The desk put that time into each request, and the catalog forgets what has ended by it. Planned sales, tests, proposals, listings and a backup's date read the same clock.

**Fix.** Those routes have no clock any more, only a `DeskTime`. It waits up to 8 s until the time has once had a majority, or the catalog shows that the node has no peer, and then answers 503. Changes of nodes need no time, so a dead peer can still be removed.
The catalog forgets by a time only if it is confirmed just then, or if the table fits no other way.

A tester of this fix then erased the same with two wrong clocks of five, which heard each other first. So a first agreement takes most of the clocks that are asked, and not of those heard (`AgreedClockTest.twoOfFive...`).

Having the catalog's leader date each change was thought through: a leader can have just started too, and listings would still need the rule.

**Test.** `WrongClockAtAStartTest`.

**Cost.** Two nodes whose clocks disagree from their start, with the third down, take no change of pools or units until that is mended. A node that restarts while cut off gives no `stale` listing of schedules or limits.
A cluster of one node keeps its past steps and limits until they reach their bounds, and each segment carries them. It still dates a change by its only clock.
