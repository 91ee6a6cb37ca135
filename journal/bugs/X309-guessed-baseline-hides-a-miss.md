# X309: With a guessed baseline, a plain miss has no alarm (open)

Found by: the sweep of 0.8.0.

**Shows.** If a gateway cannot read its houses' baselines, and the houses change under a standing load, the grid can get half of the target with no alarm. Every target ends as `unproved`.

**Cause.** Such units state their whole rating as doubt, which keeps a `met` away. But alarms go by an estimate that believes their readings.

**Not mended yet.** No fix was tried.

**Test.** `GuessedBaselineTest`, marked.
