# I5b: A setpoint in force could be refused during an upgrade

Found by: a developer, while fixing or checking related bugs.

**How it showed.** A coordinator of 0.4.0 logs a setpoint, and its answer is lost. The station asks again, and the next coordinator, of this release, answers with a conflict.
The master gets a negative confirmation for a value that is in force.

**Cause.** A retry had to match the logged id, and 0.4.0 logs none.

**Fix.** An entry without an id matches any attempt with its seq and value.

**Test.** `LastTargetTest.aRetryIsKnownThoughTheCoordinatorBeforeLoggedNoId`.

**Cost.** While nodes of 0.4.0 remain, two setpoints with one value can share a seq, as they did in that release.
