# X326: A drill's report blames a miss on the latest fault

Found by: the sweep of 0.8.0.

**Shows.** Where faults overlap, a drill's report names only the latest beside each miss, even if power was short before it began.

**Cause.** `Suspects` sorts by time alone, and `Misses` names the first and only counts the others.

**Fix.** A miss's row names every suspect, the latest first. The sums by fault still count it once, for the latest.

**Test.** `CheckerTest.aMissNamesTheFaultThatItBeganWithAndNotOnlyTheLatest`.
