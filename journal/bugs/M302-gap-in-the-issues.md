# M302: With a superseded statement moved away, `pay` went by an old one

Found by: a tester, from a lead of the sweep of 0.8.0.

**Showed.** A day had a statement and two corrections, and had been paid. With the first correction moved to other storage, `pay` wrote a run that took the later owner's pay back.

**Cause.** `Issues` counted folders up to the first gap.

**Fix.** The latest issue is the one with the highest number.

**Test.** `CorrectionAfterARestoreTest.theLatestIssueStaysSoWhenAnEarlierOneIsMovedAway`.

**Cost.** None.
