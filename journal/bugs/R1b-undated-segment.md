# R1b: Retention cut down a first segment that had no time

Found by: a tester of the promises.

**Showed.** With `retention_days: 3650`, a minute after a sharded pool's first checkpoint, every read without a period and every export failed as "past retention". No row was lost.

**Cause.** A checkpoint before the first seal cuts a segment only to note the shards' heads. With no revision in it or before it, its time is 0, which retention took for 1970.

**Fix.** Such a segment is cut down with the first that has a time. Reads pass over one that is a stub already, since it had no rows.

**Test.** `UndatedSegmentTest`.

**Cost.** None.
