# P28: Starved pools gave power that nobody asked for

Found by: a tester of power.

**Showed.** Nodes with 60 small real pools were held to half of their processor. Pools passed every target of the last 12 s by up to 59% of what they had sold.

**Causes.** After holds had lapsed, a revision asked for up to 1.8 times the target, and counted on the next to take that back. A starved node often never made that one.
Opposed loads ran out unevenly when the renewal of one side was dropped. And holds lasted for up to 5.5 s.

**Fix.** [Each revision is harmless as the last](../decisions/harmless-as-the-last.md) while nodes shed revisions, or nearly all commands are late. A starved pool's holds end 2.5 s after the next target is due.

**Cost.** See the decision.

**What is left.** In one run of that case on a busy machine, 3 of the 60 pools still gave over 3% unasked, and the worst 7.3%. That was 7 s after the processor was cut, and the other two were within 6 s of its return.
They are not traced. Loads that were opposed before a node knew of its strain ([P34](P34-opposed-loads-have-no-bound.md)) would fit the first. That run accepted 47% of its targets, and gave 25% of the power ([P33](P33-targets-have-no-priority.md)).

**Test.** `HarmlessAsTheLastTest`.
