# N10g: Two false `short`s of what the pool itself gives up

Found by: a developer who tried to break fixes that others had made.

**Showed.** Just after an award had fallen, a target of -40 kW was `short` by +21 kW: the power that the pool had yet to shed. And after a restart of all under a schedule, a target of zero was `short` by nothing.

**Cause.** A cut that is only `unconfirmed` counted as zero, so a lack of either sign was taken for the target's. A target that was given up was `short` whatever its size, which `NoticeChecker` did not judge.

**Fix.** Power beyond the award gives `unconfirmed`, with the distance from the target. What is given up is `short` only beyond two bands, as a cut is.

**Tests.** `LimitToAwardTest.powerBeyondTheAwardIsNotCountedAsMissing`, `EnergyScheduleTest.andATargetOfZeroIsNotShortForThat`, `EveryNoticeIsTrueTest`.

**Limit.** The `short` of a cut says what the pool does not follow. In 1 of 600 seeds, power on its way to a scheduled step lay in the band of such a target of 0.5 kW for half a second.

**Cost.** None.
