# M11e: 0.4.0 leaves out the minute of a handover (open)

Found by: a tester of the fix of M11c.

**Shows.** A pool was split while one node ran 0.4.0. From the same sealed record, 0.5.0 read 104 rows of availability and 0.4.0 read 95.

**Cause.** [M11c](M11c-a-minute-lost-in-a-split.md)'s rows stand in a field that 0.4.0 neither reads nor writes. So by reading they are missing on all nodes if 0.4.0 leads the parent's log.

**Why it stays.** Only 0.4.0's own code could give the right answer. Put where it reads them, those rows would be paid twice whenever the heir has heard the unit too. Left out during an upgrade, they would be lost on every node for good.

**Test.** `AvailabilityInASplitTest.whatTheReleaseBeforeCanReadHasTheSameRowsForIt`, marked. It runs no code of 0.4.0.

**Cost.** None, since nothing was changed.
