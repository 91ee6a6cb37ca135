# M50: Power that a unit gave by itself was in no record

Found by: a tester of the steering, as a lead, and then in virtual time.

**Showed.** A tenth of the units charged with half their rating, whatever they were told. The pool was stated up to 11% too much upward, with bounds 1.5% apart.

**Cause.** Counters run for 10 s after a command, and an idle unit got its zero only every 15 to 30 s.

**Fix.** A unit whose reading shows a load that no command explains gets a zero every 8 s. The error is then under 0.2%. Power under a zero also puts the uncounted time before it in doubt.
A tester of this fix found that units without counters were still 11% outside, since nothing counts between their zeros. That time is now in doubt too, and their figure is as it was.

**Cost.** Such a unit gets three times the zeros. A pool at rest sends none, and states no delivery.

**While no command reaches it.** Such a unit may have stopped again before its next one. All 16 figures of eight pools then lay outside their bounds, by up to 14%.
The agent now reads its counter at rest too (`IdleCounter`). Its next record states what that moved as [uncounted energy](../decisions/uncounted-energy.md), once it is more than noise.

**Test.** `CountedEnergyTest.whatUnitsGiveWhateverTheyAreToldIsCounted` and the two tests of what units give by themselves, `BoundsTest.powerUnderAZeroMayHaveBegunWhileNothingWasCounted`, and `AgentCountersTest`.
