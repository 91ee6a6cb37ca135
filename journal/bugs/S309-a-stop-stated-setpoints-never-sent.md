# S309: Under a stop, the record stated setpoints that were never sent

Found by: a tester.

**Showed.** In a stopped pool of quick and slow units every command was a zero, but 29 of 39 revisions had an `allocated_kw` of +44 to -124 kW.

**Cause.** The quick units' planner went on cancelling the slow units' fading load. `Reviser` zeroed those setpoints, and logged the plan's sums.

**Fix.** The aim says that the pool is stopped, so no unit is planned to cancel another. `Reviser` takes a stop's sums from the zeros that it logs.

**Test.** `MixedPoolsTest.theRevisionsOfAStopStateNoLoad`.

**Cost.** None.
