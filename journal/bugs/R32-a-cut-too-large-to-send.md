# R32: A cut that was too large to send stopped its pool for good

Found by: a tester of the record.

**Showed.** A pool with 4,800 rows of grid limits got 200 single enrolments. Its next cut had 95 MB, and it accepted no more targets, also after a restart.

**Cause.** Each change between two revisions keeps the whole settings, and a cut took all of those. No message over 64 MiB is sent, so nothing behind that entry could commit.

**Fix.** Those terms count as unsealed, and make a cut due. A cut takes 8 MiB of them and one more at most, and only those of its own revisions (`Margins`). The log refuses an entry that it could not send.
One that 0.6.0 left on a disk never took effect, and is read as an empty one (`UnsentEntries`). The pool then seals the same revisions in small cuts. A statement keeps no grid limits in memory.

Sending the large entry in pieces was the other way. It would have sealed a segment that takes each reader hundreds of megabytes.

**Test.** `ManyChangesTest`, `LargeEntryTest`.

**Cost.** A pool with many limits and many changes has more segments.
