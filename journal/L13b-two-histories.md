# L13b: The rebuild merged two histories of the catalog

**Showed.** All members went back to old disks while the one node that knew more was cut off. They enrolled a unit, or only noted the silent node, and so used lost version numbers again.
When the node came back, the rebuild took the later rows from it and the earlier ones from the members. A confirmed enrolment was gone, and changes were taken again without a word.

**Cause.** The check compared the log with the leader's copy of the directory, which had already been mixed in the same way.

**Fix.** A leader signs its first change, and the directory keeps the last 16 authors. Each poll carries them. A rebuild needs every node that is ahead to name the same author for the log's newest version.

**Tests.** `RebuildTest.aChangeThatWasConfirmed...` and `aVersionWithTwoMeanings...`. `itFollowsOnFromOldDisks...` shows that other leaders alone do not stop it.

**Not taken.** Refusing changes whenever any node names another author, which would also find a fork that has overtaken the lost versions. One drained founder on an old disk
([L2](L2-grown-from-one.md)) would then stop the fleet desk, and that is a far likelier fault. The case stays open under L13.

**Cost.** Up to 260 bytes in each poll. Disks from more than 16 such leaders ago, or a node of 0.4.0 that is ahead, need a restore, as they did in that release.
