# L60: A backup without the catalog brought a moving unit back retired

Found by: a reader of the manual (K70).

**Showed.** A unit was moved, the catalog went back to an old disk, and the cluster was backed up and restored. The unit was in no pool, and its new owner was lost.

**Cause.** Such a backup reads each pool's own log. The old pool's had only the retirement, and the new pool's nothing yet.

**Fix.** A retired slot carries the catalog's whole transfer into its pool's log, and keeps it after the arrival, since the new pool may be down. `backup` reads those from `moves.bin`.
No log knows which of a unit's retired slots is its last, so each unit counts its moves, and the restore goes by that.

**Wrong at first.** A slot with no transfer in the log was taken for a move that was called off. That dropped moves which an earlier release had saved, so the log now says when one is called off.

**Not chosen.** The log's list of changes names only 10,000 units of a request, and not their standing.

**Cost.** A slot that a unit has left takes twice the memory. There are two more fields of a unit, and one route.

**Test.** `BackupTest.aMoveThatOnly...` (also with shards), `SavedFleetTest.thePoolsLogsAloneTellWhereAUnitWentLast`.
