# R31: Retention deleted a change that was a minute old, and a stop that still stood

Found by: a tester of the record.

**Showed.** A pool had been stopped for longer than `retention_days`. A unit was sold, and the pool resumed. Within a minute the sale was gone, and the days of the stop went from `stopped_s` 86,400 to 0.

**Cause.** A segment aged by its last revision, and one without any by the last before it. A statement took a revision that was past retention for one with no order.

**Fix.** A segment [ages by the next revisions](../decisions/age-of-a-segment.md) (`Shelf`), whichever release sealed it. Where the order or the schedule of a time is already gone, its cells are empty (`Overrides`, `PoolDay`). A day in which a target that is gone may have stood is refused.

**Test.** `LongRestTest`.

**Cost.** One more segment is kept, and all those of a rest until its end is past retention. What 0.6.0 has deleted comes back only from a backup.
