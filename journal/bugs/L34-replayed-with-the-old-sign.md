# L34: A node on an old disk replayed a notice with the pool's former sign

Found by: node seed 107, once other fixes had shifted it.

**Showed.** `offtake_positive` was changed. A node restarted on a disk from before that, and 0.3 s later gave a resuming listener an old `short` with the opposite sign.

**Cause.** Notices are worded by the node's copy of the directory, which was still the disk's. [L19g](L19g-sign-on-an-old-disk.md) had mended that for targets alone.

**The first fix,** which [L153](L153-a-sign-that-could-change.md) replaced. After a start, notices that are only read back wait until the catalog's leader has been heard, for at most 5 s. New ones go out at once, and the listener keeps its place meanwhile.
At first those all had one id, so a listener that hung up got them again (audit run 13010). An id now has its place among the news and its place among the rest.

A node that reaches no other cannot learn of the change at all. With TLS its warnings were bare already. Now, until any other node has answered it or a person has vouched for its disk, its notices have no size, and nothing is read back to a resuming listener. A change of sign needs every node, so any sound one will do.

**Test.** `NoticeRouteTest`, `FollowingTest.aNodeThatStartsAlone...`.

**Cost.** That wait. A node that starts alone warns with a `kw` of 0, also on a sound disk. Two old disks that reach only each other still agree on the old sign, as in [K7](X12-known-faults-of-the-log.md#no-fix-is-possible).

**A second bug.** That fix let one warning have a `kw` of 0 on one stream and its size on another, under the same epoch, kind and `repeat`. A client that heard the 0 first dropped the size as a repeat. The audit saw six such warnings on real processes (run 14010).
A copy that has lost its size now has a `repeat` that no whole notice has, so the client keeps both. The record has the whole one. `NoticeRouteTest.aClientThatDropsRepeatsStillLearnsTheSizeOfAWarning` shows it.
