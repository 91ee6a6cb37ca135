# R18e: Just after a vouch for a damaged log, a target could get an old epoch

Found by: the author of the fix of [R18](R18-damage-in-the-only-replica.md), by reading.

**Showed.** It was not seen on a node. The log takes its leap with the pool's next definition, which a node that has just started must first fetch.

**Cause.** The vouch waited for the catalog to have the leap, and the log then led at once.

**Fix.** A log that is vouched for after damage refuses targets until it has applied that leap.

**Test.** `OutdatedSettingsTest.aLogThatHasLostItsEnd...`.

**Not taken.** Refusing in every log whose leap is behind the catalog's: a sound pool would then need the catalog.

**Cost.** Targets get 503 for that moment.
