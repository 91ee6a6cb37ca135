# L13j: An old catalog overlooked a log that had moved

Found by: a tester of the fix of [L13i](L13i-pool-on-no-list.md).

**Showed.** On four real nodes. Every `catalog` folder went back to before a pool's only replica had moved. Changes were confirmed, and the fleet was backed up.
With folders from before the pool's record was marked, its former node also started it anew, and accepted a second epoch 1.

**Cause.** Only logs of unknown pools were named. The empty log on the former node counted as agreement.

**Fix.** Any log on a node where the catalog does not place it keeps the leader in doubt. So nothing changes, `status` names the log, and `backup` exits with 1.

A node also notes, outside the catalog's folder, the version by which a log left it. It does not host that log by an earlier one.

**Tests.** `StartOfAllTest.norWhileAPoolsLog...` and `theNodeThatAPoolsOnlyReplica...`, `HostedPoolsTest.aDeparture...`.

**Rejected.** Starting no blank log until the catalog is certain: that can need the pool's coordinator.

**Cost.** A small file in `departures/` for each log that has left. A node that dies between learning of a move and setting the log aside leaves a leftover, which holds up changes if most members restart before it is [cleared away](L13k-leftover-log.md).
