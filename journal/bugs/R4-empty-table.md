# R4: `backup` overwrote the fleet with an empty table

Found by: the outside review of 0.4.0.

**How it showed.** A backup of a half-restored cluster left `units.csv` without rows.

**Cause.** The tables were written in place once the chain's head agreed.

**Fix.** A restore loads the units first, so that state no longer arises. A fleet that does not begin with the saved names is refused. Nothing that a restore needs is written over: new parts get new names, and one rename of the list makes them count.

**Test.** `BackupTest.aBackupOfAClusterThatLacksTheUnitsKeepsThoseThatItHas`, `KilledBackupTest`, `KilledBackupOfOneNodeTest`, and `WholeBackupTest.noMixOfRetentionAndKillsCostsARowThatWasSaved`.

**Cost.** Segments of an update that was cut short count only once a later one ends.
