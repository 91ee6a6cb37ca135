# L2: A group that grew from one replica led alone

This page tells of 0.5.0. For what it leaves open, see [A node that has had peers never acts alone](../decisions/never-alone.md).

Found by: the outside review of 0.4.0.

**Showed.** The founder, with one flipped byte or a folder from before the growth, accepted targets alone under epochs that others had.

**Cause.** A log that ends before the growth has history and a roster of one, so the restart rule asked nobody. And MicroRaft makes any sole voter leader as it starts.

**Fix.** A replica that takes itself for the only voter listens for 2 s, and waits for the wanted nodes and any caller. If it found damage it waits for a person, through any restart.
If it does go on, it draws a new lineage and notes where its log ended. A peer with commits past that point shows it to be a fork: it stops, the status
names it, and the others treat it as an empty disk. No roster of one reaches MicroRaft while the replica is behind its floor.

**Tests.** `GrownFromOneTest`, `LogSeedsTest.trueWordsAndResizingLoseNothing`, and `roster.pml` with `FROM_ONE`.

**Tried.** A new lineage at the growth: a flipped byte cuts the log back to the old mark, so the commonest fault would need a person, and groups that have already grown
would get none. Blaming the sole voter for any longer log: a learner may hold its unsynced tail. The new seeds also found that a snapshot
lost its lineage with the log behind it, and that a sole voter on a full disk elected itself, applied entries that no disk held, and showed a mark that it then lost.
It now starts, stands and sends only what is durable.

One seed in 25,000 showed the same fault after a growth to five, with two disks from a time of two voters. So the answers must now come from a majority of the wanted too.

**Still open, and cannot be closed.** A whole folder from before the growth, started while no other node is heard. Every byte that it can read is as in a sound
cluster of one, which must start. It accepts targets until it meets another node. The others [take nothing](L13b-two-histories.md) of what its catalog did meanwhile. `aWholeDiskFromBeforeTheGrowthThatStartsAloneTakesNoEntry` shows it.

**Cost.** A pool with one replica, and the catalog of one node, start 2 s later. After damage they need `vouch`. On a full disk they do not start until there is room.
