# P4b: Units that follow again came on top of their substitutes

Found by: the audit.

**Showed.** In the audit, units that had stopped unannounced followed again, and the pool gave 467 kW for a target of 410. In the lab, 40% of 120 real units that ignore their setpoints
for 1.5 or 3 s overshot by over 3% in 20 of 24 runs, and by 28% at worst. A derate of 2 s gave 5%.

**Cause.** The same power was counted on twice, in two ways.

- The loss that late meters had yet to show was estimated from the prompt ones, and covered at once. Nobody knew whose it was, so its orders stood.
- A unit's ceiling came from a reading that was seconds old, and the forecast held it there, though it had had its order all the while.

**Fix.** The estimate is gone: a sudden loss only gives up a maker that is struck whole. `StandingOrders` forecasts what units that fell short would give if they had followed ever since their last readings,
and steering counts on that until their orders are withdrawn. Either change alone left 11 to 12%. With both, the worst of those 24 runs is under 2%.

**Tests.** `CloudOutageOvershootTest.norDoThoseForUnitsThatSoonFollowAgain`, and the test after it. The cases of `SuddenLossTest` that checked the estimate now check that no other unit is capped.
The audit's run was not repeated.

**Cost.** A loss behind late meters that does last is covered about one target later. [P9](P9-claimed-setpoint.md) has the figures.
