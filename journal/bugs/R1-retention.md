# R1: `backup` ruined a good backup under retention

Found by: the outside review of 0.4.0.

**How it showed.** An update that came after retention had cut segments stored stubs behind segments with rows. `verify` and `restore` refused that order. For a pool with shards the update failed for good.

**Cause.** The audit knew only a node's rule, that retention takes the oldest rows. The update compared histories by a checkpoint, which a stub cannot give.

**Fix.** The backup's list says which segments came as stubs, and only those may be stubs. Histories are compared by the link. A folder that 0.4.0 left in that order is restored with a warning, and passes `verify` after one more `backup`.

**Test.** `WholeBackupTest`, the two tests about retention.

**Cost.** The first update of an older folder takes its stubs on trust.
