# N14d: A replica of 0.4.0 that was never heard counted as upgraded

Found by: a tester of the fix of N14c, by reading.

**Showed.** In a test. A replica restarted while it could not hear a peer of 0.4.0, and marked a verdict `awaiting_meters` when the coordinator stopped. That peer's alarm had the same key.

**Cause.** [N14c](N14c-no-last-word-in-an-upgrade.md)'s rule looked only at the peers that the process had heard.

**Fix.** Every member of the log must have been heard to be upgraded.

**Test.** `LateVerdictTest.norByAProcessThatHasNeverHeardThatReplica`.

**Cost.** A replica that starts while a peer is down marks nothing, and refuses overtaken targets, until that peer is back or has left the log [and is known to be upgraded](M4b-down-and-taken-for-upgraded.md). So late meters raise alarms for that time.
