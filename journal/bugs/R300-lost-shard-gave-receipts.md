# R300: A lost shard gave receipts for records that were never paid

Found by: node seed 9130401, and then on real processes by the sweep of 0.8.0 (money 1, Q13).

**Showed.** A unit was enrolled again in another shard, and held records. That shard lost every replica. Before its restore the records got a receipt. They became unmatched, and their commands stayed `unheard`.

**Cause.** A blank log has no first stamp for the new slot, so `RecordRouter` took every record for the former slot's and passed it back. A guard for blank logs existed in `restoredCommand`, but an earlier return went round it.

**Fix.** A log that is lost takes and routes no record. The one door of `RecordRouter` asks `Ledger.isLost`. The unit repeats its records, and they are stored after the restore.

**Elsewhere.** The other readers of a blank log's state were read. A receipt needs a stored record, of which it has none. Targets, queries and alarm lists are refused, and a split passes over its epoch. What such a log forgets of loads belongs to the design for kept loads.

**Test.** `RecordsOfAFormerSlotTest.aLostShardPassesNoRecordBackBeforeItIsRestored`.

**Cost.** None while no log is lost.
