# I125: The dashboard gave a false reason for "Reserve low"

**Showed.** "Only 834 kW upward", of a pool that had sold 625. Of 1,604 sampled reasons, 170 said "only" of more than was sold.

**Cause.** A lack lingers until there is a tenth to spare. It kept its first kind, though that figure had become ample and another was at the edge. The page put "only" before the present figure, and never said what was needed, which may be a coming award or the target.
It also gave the upward reason when the downward one had set the badge.

**Rule.** What lingers is the kind that is at the edge now. The page gives the figure beside what is needed, in the direction that set the badge, and says "only" if it is less.

**Cost.** None.

**Test.** `ConditionTest.whatLingersIsWhatIsAtTheEdgeNow`, `PageTest.aReasonGivesWhatIsNeededAndSaysOnlyOfNoMoreThanThat`.
