# M400: `offer` passes over a new pool's first seconds

Found by: CI, in one run of `WalkthroughTest`.

**Shows.** A pool that had targets for 20 s from just after its enrolment got "its record has no figures".

**Cause.** The mend of [M301](M301-offers-of-power-that-is-not-there.md) leaves out times when a pool was out of service, and 15 s on either side. It set the ratings of 15 s before against the most so far at the row's own time, so the time before the first enrolment counted as out of service. With steps of 10 s, whether a row was left depended on the wall clock.

**Fix.** A moment is out of service only against what the pool had had until that moment.

**Test.** `ChangingFleetTest.theFirstSecondsOfANewPoolCount`. `WalkthroughTest` is unchanged.
