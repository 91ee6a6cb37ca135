# L1d: Giving voters up lost entries that a running voter held

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 1 of 15,000 seeds. Of four voters two were dead, and a third was heard but heard nobody. The fourth, which was behind, was offered the word and took it. The third was then kept out with the only copy of a committed entry.

**Cause.** The checks for a fresh answer and for a better log went through the answers that had come. A voter that ran and had never answered passed both.

**Fix.** Every voter and wanted node that runs must have a fresh answer. Voters that are about to leave are now asked too.

**Tests.** `GivingUpTest.nobodyIsGivenUpWhile...`, and the seed in `LogSeedsTest.anOutdatedRosterElectsNobody`. `giveup.pml` has the rule.

**Cost.** The word is not offered while a replica is cut off in one direction.
