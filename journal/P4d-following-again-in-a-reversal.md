# P4d: Units that follow again during a reversal overshoot (open)

Found by: a developer who tried to break fixes that others had made.

**Showed.** 40% of 300 ideal units ignore their setpoints for 4 s, from up to 2 s before the target goes from 80% to -50% of what was sold. In 11 of 12 runs power overshot by over 3%, and by up to 14%. It did so before the fix of [P4b](P4b-units-that-follow-again.md) too.

**Cause.** The units fell short only in the old direction, so they have no ceiling in the new one and are loaded. In the run that was traced, they were then taken for slow, and setpoints summed to a quarter more than the target to make up for that.
When they followed again they did so at their true speed. `StandingOrders` adds nothing, since the forecast already has them following.

**Tried.** Counting standing orders in the direction of the new target ([P1d](P1d-standing-orders-in-a-fall.md)) left 13%. Not tried: learning no slowness from a unit that has just fallen short.

**Test.** `CloudOutageOvershootTest.unitsThatFollowAgainDuringAReversalDoNotCarryThePoolPastIt`, expected to fail.
