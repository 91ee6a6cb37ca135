# R62: First awards in the past were taken, if the table also had a trade (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** A table had yesterday's award and a coming trade. It was loaded, the pool had nothing sold, and its delivery fell from 100 kW to 0.

**Cause.** The guard asked whether all rows lay in the past.

**Fix.** It judges the awards' rows alone.

**Test.** `NoSlipIsSilentTest.aTradeDoesNotLetFirstAwardsInThePastPass`.
