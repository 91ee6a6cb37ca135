# X309: With a guessed baseline, a plain miss has no alarm

Found by: the sweep of 0.8.0.

**Showed.** If a gateway cannot read its houses' baselines, and the houses change under a standing load, the grid can get half of the target with no alarm. Every target ends as `unproved`.

**Cause.** Such units state their whole rating as doubt, which keeps a `met` away. But alarms go by an estimate that believes their readings.

**Fix.** While a quick unit has a load and states more than half of its rating as doubt, that doubt counts as stray power both ways. So the pool is off track once it could hide a miss, as the manual said. A few such units are spared any load as before.

**Test.** `GuessedBaselineTest`.

**Cost.** A pool that has to load such units has a standing alarm, also while it delivers. No reading can tell the two cases apart.

**Left.** Slow units, and agents that state no doubt, raise no such alarm.
