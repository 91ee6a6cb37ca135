# I302: A release with nothing to delete was repeated for ever

Found by: the sweep of 0.8.0.

**Showed.** After an outage, idle batteries sent over 100 refused `DELETE`s in 30 s, and starved all other requests.

**Cause.** Only a 2xx ended a load, even long after its timer.

**Fix.** No release is owed once the timer has passed. A 404 or 410 for one battery counts as taken, and the readings check it.

**Test.** `PossibleLoadTest.onceItsTimerHasPassedNoReleaseIsOwed` and `HttpApiTest.aReleaseThatFindsNothingToDeleteIsTaken`.

**Cost.** None.
