# P63: Power dipped after a failover with a narrow window

Found by: `SubstitutionTest`, after a change of steering. Until then its run had a whole window at the moments that failed.

**Showed.** With `fence_ms` at 500, power fell by 4% of what was sold for half a second, at two of twenty moments.

**Cause.** The successor sends half a second after the pause, and about a fifth of its first commands are lost. Those units were taken for deaf, told to stop, and put on probation. [P22](P22-the-shortest-fence.md) was most likely this.

**Fix.** In the first 1.5 s of a term, such a unit is renewed again, and gets no probation. Leaving out the probation alone changed nothing.

**Cost.** With a narrow window, a unit that truly turns deaf just then gets a few more commands.

**Test.** `SubstitutionTest.soTheyDoWithTheShortestAtEveryMoment`.
