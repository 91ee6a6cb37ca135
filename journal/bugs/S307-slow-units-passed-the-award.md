# S307: Slow units passed the award

Found by: the sweep of 0.8.0 (verdicts 9).

**Showed.** Under `limit_to_award` with an award of 100 kW, slow units stood at 101.5 kW. Beside quick ones the setpoints summed to 109 kW for 23 s.

**Cause.** `SlowCourse` aimed 0.3 of a band beyond every target, and the quick units stood in for load that was on its way.

**Fix.** Slow units stand as far inside a cut target as quick ones do. While the pool heads for such a target, the quick units' part is what the slow ones' setpoints leave. An uncut target is not passed beyond the award either, in a pool with one log. A shard does not know the award.

**Tests.** `BoundsOfSetpointsTest.theyNeverSumToMoreThanTheAward` and `aTargetOfJustTheAwardIsNotPassedOnPurpose`. In the first, 169 kW of setpoints for an award of 150 are now under 150.75. Quick units alone reach 150.3 there, as before, since they make up for what they take for weakness.

**Cost.** At an award a mixed pool lacks the slow units' load for as long as that is on its way.
