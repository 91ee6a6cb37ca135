# N71: A flipped bit in a file of kept warnings puts a false `short` in the record (open)

Found by: a reader of the design, on real processes.

**Showed.** One bit of a warning's kind was flipped in one node's `notices/`. The record then had a `short` for a target of zero.

**Cause.** That file has no checksum.

**Not yet tried.** One writer with a checksum for every file that a node reads back.

**Test.** `DamagedWarningsTest`.
