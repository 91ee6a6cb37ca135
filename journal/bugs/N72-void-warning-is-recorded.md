# N72: A void warning is recorded under another target's epoch (open)

Found by: a reader of the design, on real processes.

**Showed.** After a cut of over 2,048 targets, a warning for one that was never accepted stood in the record under another's epoch. If the epoch went to an order, no long cut is needed.

**Cause.** An unknown `seq` is taken for the same one.

**Not yet tried.** Put the proposal's token into the warning, and compare it with the one that committed the epoch.

**Test.** `LateWarningsTest.oneOfATargetThatWasNeverAcceptedIsNotRecordedUnderAnotherEpoch`.
