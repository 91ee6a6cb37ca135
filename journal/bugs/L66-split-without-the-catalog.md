# L66: Units that a split had released stayed unsteered while the catalog had no majority (open)

Found by: a tester of the core.

**Showed.** On four real nodes, of which two were killed during a split in two. The pool and its new shard kept their majorities, and the catalog did not. The pool gave 200 of 240 kW until the catalog was back, with a warning.

**Cause.** Only the catalog's `Handover` takes a shard from `RELEASED` to `OWNING`.

**No fix was built.** The three logs would have to take those steps among themselves. But a log's roster, the epoch that parts the two records, and each node's routing of reports all come from the catalog. A later definition would take the units back from a shard that had gone ahead, and a mistake there has two logs steer one unit.

**The bound that holds.** Only one shard's units wait, none is in two logs, and the split ends once the catalog is back.

**Test.** `SplitWithoutTheCatalogTest`. Its first test is expected to fail.
