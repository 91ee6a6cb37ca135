# I301: A release that got a 2xx was never checked

Found by: the sweep of 0.8.0.

**Showed.** With errors in the body of a 200, or a 202 for an offline home, over 1 kW went on flowing while the pool showed 0 kW, 3 of 3 each.

**Cause.** Any 2xx ended the load in the books, and the power that was left became the baseline.

**Fix.** Only a reading or the timer ends a possible load. Until then the release is repeated, and a stop waits for the readings. See [the decision](../decisions/gateway-believes-readings.md).
The first version spaced all repeats out to spare `writes_per_day`. Seed 891 of `UnrulyApiTest` then left a load on for minutes, so one that readings show is repeated within 30 s.

**Test.** `PossibleLoadTest.aReleaseThatIsConfirmedAndLost...`, three tests beside it, and `UnrulyApiTest`.

**Cost.** A battery that is unread after its release widens the upper bound of pay until its timer has passed. One whose own control settles just where its load was keeps its old baseline until it moves, and is released again meanwhile, which counts against its writes. A stop can take its whole 13 s.
