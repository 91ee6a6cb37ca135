# P28: Starved pools gave power that nobody asked for

Found by: a tester of power.

**Showed.** Nodes with 60 small real pools were held to half of their processor. Pools passed every target of the last 12 s by up to 59% of what they had sold.

**Causes.** After holds had lapsed, a revision asked for up to 1.8 times the target, and counted on the next to take that back. A starved node often never made that one.
Opposed loads ran out unevenly when the renewal of one side was dropped. And holds lasted for up to 5.5 s.

**Fix.** [Each revision is harmless as the last](../decisions/harmless-as-the-last.md) while nodes shed revisions, or nearly all commands are late. A starved pool's holds end 2.5 s after the next target is due.

**Cost.** See the decision.

**Test.** `HarmlessAsTheLastTest`.
