# L2d: The former home of an only replica leads alone on an old disk

This page tells of 0.5.0. For what it leaves open, see [A node that has had peers never acts alone](../decisions/never-alone.md).

Found by: a tester of the fix of L13j.

**Showed.** On three real nodes, in 3 of 3 runs. A pool's only replica had left a node, which then started on a whole disk from before, cut off from the others.
After 2 s it accepted targets under used epochs. When the cut ended it set its log aside, and 16 or 17 accepted targets were not in the record.

**Cause.** A sole voter goes on after [listening for 2 s](L2-grown-from-one.md). The [note that the log has left](L13j-log-that-had-moved.md) goes back with the disk.

**Still open.** The node reads and hears just what it would on a sound disk with the other nodes dead, and then a restart must not need the catalog's majority (promise E9).
So no rule gives both. A pool that has always had three replicas asks its peers.

**Tests.** `OnlyReplicaAloneTest` has both cases. `itTakesNoEntryIfTheReplicaHasLeftSinceThatDisk` shows the bug.

**Tried.** A node that lists other nodes started no only replica until it had news from one of them. That test then passed, and `itGoesOnWhileTheOthersAreDead` failed: the sound pool stayed down.
It was not kept, since it breaks E9 and is still not safe: the node that answers may be as far behind.

**Not built.** Waiting for a catalog that is current, or for `vouch`. That should close it, and every restart of a pool with one replica would need the catalog's majority or a person.
It also needs a way to vouch for a log that has not started, and a line in `status`.

**Cost.** None, since nothing was changed.
