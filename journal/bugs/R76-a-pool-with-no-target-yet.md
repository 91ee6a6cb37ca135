# R76: A pool with no target yet was replaced in a backup, or failed its `verify`

Found by: a tester of the operator's tools, on real processes.

**Showed.** The backup of a cluster that had been set up anew replaced that pool's awards and grid limits. And `verify` called it missing, given its checkpoint.

**Cause.** Only a record showed whose a pool was, and only a record used a checkpoint up.

**Fix.** A pool whose log has another id than the saved one, and has not leapt, is another cluster's. A checkpoint of no segments holds for a pool that has none.

A tester of the fix found that 0.6.0 saved no such id. So the pool is also kept if another's record shows another cluster, and none the folder's own.
At first a node that died during that check counted too. Another tester found that, and only that tester's script tests it.
Where no pool had a record, nothing tells such a folder's cluster from another.

**Test.** `TodaysTablesTest.aPoolWithNoTargetYetVerifiesAndIsNotReplacedByOneThatIsMadeAnew` and `norInTheFolderOfAnEarlierRelease`.
