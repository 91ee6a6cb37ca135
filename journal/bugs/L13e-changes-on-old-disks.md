# L13e: Members on old disks confirmed changes while a node that knew more was silent

Found by: a developer who tried to break fixes that others had made.

**Showed.** In virtual time and on real nodes. The members went back to old disks while one node was cut off, and enrolled a unit. When that node returned there were two histories, and the cluster had to be restored.
With no request at all, the leader's note of the silent node did the same after 15 s.

**Cause.** A leader took its log for whole unless it heard otherwise.

**Fix.** A member is unsure from its start until it has caught up with a leader that is certain, or a person vouches for its disk. A new leader is certain if at least half of the voters are sure,
since one of them then took part in every commit. Otherwise it makes no version until it has heard every node that it lists (`Certainty`). By then a loss shows, and is [rebuilt](L13-majority-without-a-coordinator.md).

A node of another founding counts as heard.

**Tests.** `StartOfAllTest`, `OldClusterTest`, `RollbackSeedsTest.withoutAWrongWord...`.

**Not taken.** Ending the wait with `nodes remove`. That is itself a version, and a cluster of three refuses it. Asking for one sure member only: it may have been cut off while the others went on.

**Cost.** If most members restart together while a node is down, nothing changes, schedules included, and no replica is mended until that node starts or a person vouches. Dispatch and listings go on,
so a listing from old disks can be out of date meanwhile. A member of 0.4.0 counts as sure.
