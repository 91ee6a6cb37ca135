# L13j: An old catalog overlooked a log that had moved (partly open)

Found by: a tester of the fix of [L13i](L13i-pool-on-no-list.md).

**Showed.** On four real nodes. Every `catalog` folder went back to before a pool's only replica had moved. Changes were confirmed, and the fleet was backed up.
With folders from before the pool's record was marked, its former node also started it anew, and accepted a second epoch 1.

**Cause.** Only logs of unknown pools were named. The empty log on the former node counted as agreement.

**Fix.** Any log on a node where the catalog does not place it keeps the leader in doubt. So nothing changes, `status` names the log, and `backup` exits with 1.

**Test.** `StartOfAllTest.norWhileAPoolsLog...`.

**Cost.** A node that dies between learning of a move and setting the log aside leaves such a leftover.

**Still open.** The former node starts the pool before it hears anyone, and takes targets if its copy has no mark of a record. It has just what it has when a pool is created, and dispatch must not wait for the catalog.
`StartOfAllTest.theNodeThatAPoolsOnlyReplica...` is expected to fail. No other rule was tried.
