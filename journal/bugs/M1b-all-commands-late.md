# M1b: With all commands late, the fix of M1 paid less than before

Found by: a developer, while fixing or checking related bugs.

**Showed.** Agents without counters, with every command 1.8 s late for 100 s, were paid up to 1.8% too little. 0.4.0 was off by up to 1.2% on the same twelve archives.

**Cause.** Looking ahead to where commands caught up dated only the units whose records ran unbroken until then. The others stayed at their proposals, and seemed to pull against
them at each reversal. And a lease that ran out as the delay began looked replaced, so its fall was not paid.

**Fix.** A pool widens its fence only while nearly all commands need it, and each revision has its fence. Such a command is expected one usual window after its proposal, both to date it and to tell
whether the lease before it ran out. That is a guess and no bound, so it is not carried on after the fence narrows. The twelve are now within 0.35% of the truth.

**Test.** `StatedEnergyThroughFaultsTest.commandsThatAreAllLateArePaidWithinHalfAPercentOfTheTruth`.

**Tried.** Carrying a run's lateness back over a pause gained about 0.2 points. Not looking back from a short record only gave the error of 0.4.0 again.

**Cost.** No time or space to speak of. A unit that is prompt while the rest are late is placed up to one fence window too late, unless its counters tie it to a command from before or after. Issued days with such a spell get a correction.
