# L13f: Two sound disks of three wait for a full one (open)

Since 0.5.0 this has become a [stated limit](../../docs/concepts/promises.md#1-an-accepted-target-is-kept), and its test expects the wait.

Found by: the outside review of 0.4.0. It is the first case of [L13](L13-majority-without-a-coordinator.md).

**Shows.** Node 0 is restarted on a full disk, and loses its vote. Node 1's disk fills. Node 0 gets room, and the pools stay stopped until node 1 does too, or a person gives it up. `status` names it and the command.

**Why no rule ends the wait.** Node 1 cannot write, so its disk says "the voters are 1 and 2" whatever happens next. Take two histories, in each of which node 0 is then cut off and the other two restart:

1. Nothing was committed meanwhile. Nodes 1 and 2 are a majority on sound disks, and must go on.
2. Nodes 0 and 2 went on and committed a target, and node 2 is back on an old disk. That is one lost disk, which the promises allow. Nodes 1 and 2 must wait for node 0.

They read and hear the same in both. So either 0 and 2 never go on, as now, or 1 and 2 always wait for the node that they removed.

**Not taken.**

| option | why not |
| --- | --- |
| Restarts wait for removed members too. | Any restart of both survivors of a dead node would stop the pool, which is the commoner case. |
| Take a dead member's vote only once a second replica restarts. | By then no majority is left to take it. |
| A reserve of space, for node 1 to record the new vote. | It helps only while the reserve lasts, and not on a disk that fails. It was not built. |

**Test.** `GivingUpTest.aMajorityOnSoundDisksGoesOn...`, which is expected to fail. `aVoterThatRunsAndCannotWrite...` has the way out.
