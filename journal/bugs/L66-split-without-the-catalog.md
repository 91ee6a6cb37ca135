# L66: Units that a split had released stayed unsteered while the catalog had no majority

Found by: a tester of the core.

**Showed.** On four real nodes, of which two were killed during a split in two. The pool and its new shard kept their majorities, and the catalog did not. The pool gave 200 of 240 kW until the catalog was back, with a warning.

**Cause.** Only the catalog's `Handover` took a shard from `DRAINING` to `OWNING`. We first argued that nothing else safely could, and a reader rejected that.

**Fix.** [The pool's logs finish a handover that has begun](../decisions/unaided-handover.md). Shards that have not begun wait, and their units stay with the parent.

**Cost.** One message and one field between nodes. Such a handover takes about 6 s longer than usual.

**Checked.** In the tester's case the pool is back at 240 kW within 30 s of the kill. 150 seeds of whole nodes also passed on a build with no grace, and with a catalog that took steps only half of the time, so that the two raced.

**Test.** `SplitWithoutTheCatalogTest`, and the two tests of handovers in `RosterTest`.
