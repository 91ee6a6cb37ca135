# N71: A flipped bit in a file of kept warnings put a false `short` in the record

Found by: a reader of the design, on real processes.

**Showed.** One bit of a warning's kind was flipped in one node's `notices/`. The record then had a `short` for a target of zero. A flip that broke the file lost all of it, with a complaint at every start.

**Cause.** That file had no checksum. Nor had `departures/`, where a flipped digit could keep a log from starting for good, nor `revoked.txt`, where it revoked another certificate on all nodes.

**Fix.** These three and the label have one writer, `CheckedLines`, with a checksum for each line. Logs, segments and the catalog's files keep the checksums of their own formats.
Sound warnings and revocations of a damaged file still count, and the file is then deleted or written anew. A damaged departure means neither "none" nor "left": that log starts once the catalog confirms its place.

**Test.** `DamagedWarningsTest`, `DeparturesTest` and `RevokedSerialsTest` flip each bit. `EveryKindOfFileTest` flips a byte in every file of a real node. `StartOfAllTest.theNodeThatAReplicaHasLeft...`.

**Cost.** The three files have version 2, and those of version 1 still open, unchecked. A flipped byte loses one or two warnings that no other node had.
