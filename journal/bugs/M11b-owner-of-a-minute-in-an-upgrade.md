# M11b: In an upgrade, a minute of availability can go to the wrong owner

Found by: a tester of upgrades and operations.

**Showed.** On real nodes, while a replica of 0.4.0 was left: a seal gave a row of `availability.csv` to the unit's next owner.

**Cause.** It is the second row of [M11](M11-availability.md). A segment of the old format names only the owners between its first and last revision, and a roll call's minute can begin outside those.

**Open.** All replicas must build the same bytes, and 0.4.0 picks the names by itself, also when it does not coordinate. So no segment that it helps to seal can name that owner.

**Not chosen.** Holding such roll calls back for format 4: a coordinator of 0.4.0 does not keep them, so the minute could be lost for every unit. Taking the owner from the neighbouring segment when reading: sealed answers would change, and differ between the releases.

**Test.** `AvailabilityIsCreditedTest.alsoWhileAReplicaRunsTheReleaseBefore` is expected to fail.

**Until then.** Let no unit change hands during an upgrade from 0.4.0.
