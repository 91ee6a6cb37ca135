# P7c: Sound units were still listed as not following

**Showed.** On eight new seeds, about 50 of 4,000 sound real units were listed at some time in 4 minutes, many of them to the end.

**Cause.** One reading on the way to a new goal was evidence, though the unit was only slower than was thought. So was a stall from which it later started.

**Fix.** A unit must have had the time to settle, have fallen back, or never have stirred. A start takes back its failures at zero. Steering is unchanged.

**Tried.** Also asking that a unit which never stirred should have settled left 15, but listed only 9 of the 28 real units that had been found never to follow.

**Test.** `TroublesAreTrueTest.aUnitThatIsSlowerThanWasThoughtIsNotListed`.

**Still open.** 24 are listed at some time, and 6 at the end. Most slept when they were first asked, and get no load again while the pool has power to spare. That needs a retest that does not wait for a need.
`norIsOneThatWasAskedInVainBeforeItWoke` is expected to fail.

**Cost.** Up to 3 in 43 units that have stopped following are listed later.
