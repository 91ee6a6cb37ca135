# L13i: An old catalog that lacked a whole pool was changed and backed up

Found by: the author of the fix of [L13g](L13g-only-a-log-knows-more.md), by reading.

**Showed.** In virtual time. Every node's `catalog` folder went back to before a pool was created, and its `pools` folder did not. Changes were confirmed, and the fleet was served to `backup` without that pool.

**Cause.** The leader asked only the logs that it listed, and a node opens no other.

**Fix.** A node names the logs on its disk that it has not been told to host. A leader that lacks one, or [places it elsewhere](L13j-log-that-had-moved.md), stays in doubt.

**Tests.** `StartOfAllTest.norWhileADiskHas...`, `HostedPoolsTest.aLogOnTheDisk...`.

**Cost.** One optional field in polls. A stray folder in `pools` holds up changes after most members restart, until it is moved away or they are vouched for.
