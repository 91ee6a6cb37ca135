# M50: Power that a unit gave by itself was in no record

Found by: a tester of the steering, as a lead, and then in virtual time.

**Showed.** A tenth of the units charged with half their rating, whatever they were told. The pool was stated up to 11% too much upward, with bounds 1.5% apart.

**Cause.** Counters run for 10 s after a command, and an idle unit got its zero only every 15 to 30 s.

**Fix.** A unit whose reading shows a load that no command explains gets a zero every 8 s. The error is then under 0.2%. Power under a zero also puts the uncounted time before it in doubt, which covers smaller loads and silent units.

**Cost.** Such a unit gets three times the zeros. A pool at rest sends none, and states no delivery.

**Test.** `CountedEnergyTest.whatUnitsGiveWhateverTheyAreToldIsCounted`, `BoundsTest.powerUnderAZeroMayHaveBegunWhileNothingWasCounted`.
