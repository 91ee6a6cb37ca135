# I307: A moving baseline, and a restart, passed `writes_per_day`

Found by: the sweep of 0.8.0.

**Showed.** With 48 writes a day, one battery got 61 in two minutes, 2 of 2. The restart was found by reading.

**Cause.** Only a changed offset was checked against the budget, which was kept in memory.

**Fix.** Every write but a release or a renewal needs the budget, and a change of the baseline needs one to spare. `DaysWrites` keeps it in the journal, and a start after a kill counts one write more.

**Test.** `PossibleLoadTest.aMovingBaselineSpendsNoWriteThatTheDayLacks`, `aRestartGivesNoNewWrites` and `UnrulyApiTest`.

**Cost.** Under a budget, a load lags a moving baseline. The readings show that to the pool.
