# R18e: Just after a vouch, a damaged log took records and targets before its leap

Found by: a tester of the operator's tools (records), and the author of the fix of [R18](R18-damage-in-the-only-replica.md), by reading (targets).

**Showed.** On a real node, with damage in each log's last seconds. Over 50 applied commands of 10 pools were sealed as `refused`. A target in that moment would have got an old epoch.

**Cause.** The vouch waited for the catalog to have the leap, and the log then led at once. It takes the leap only with its next definition, so a unit's first record was not [marked as proving nothing](R18c-refused-after-a-vouch.md).

**Fix.** A log whose leap is behind the catalog's takes no record and no target, and makes no revision, until it has applied that. Units repeat their records.

**Test.** `OutdatedSettingsTest`.

**Failed.** Telling the log of its leap only with the vouch: a restart just after it would forget that. The first version also let a standing target be revised under old stamps, as a tester saw by reading.

**Cost.** Targets get 503 for that moment, also if only a shard was damaged or restored. A coordinator that restarts just then commands nothing until it has reached the catalog once.
