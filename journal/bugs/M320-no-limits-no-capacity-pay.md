# M320: A working unit that stated no limits earned no capacity pay

Found by: the sweep of 0.8.0 (money 2).

**Showed.** Six such units gave a third of the pool's energy, and their owner got 0.00 of 100 EUR for capacity.

**Cause.** The planner took a missing limit for half the rating, or all of it for a slow unit. Pay took it for zero.

**Fix.** `UnstatedLimits` has the rule for both. A roll call logs that value, and still marks the limit as not reported. A report with no readings earns nothing, as before. Older roll calls have a zero there, and are read as half the mean rating if they have any reading.

**Tests.** `AvailabilityIsCreditedTest.aLimitThatIsLeftOutCountsAsDispatchCountsIt`, `aReportWithNoReadingsEarnsNothing` and `anOlderRollCallIsReadByTheSameRule`.

**Cost.** An issued day with such units gets a correction, which moves capacity pay between owners. Older roll calls do not say which units were slow, so those get half. A unit that states a limit only now and then is dispatched by the last that it stated, and paid by this rule in a minute whose last report has none.
