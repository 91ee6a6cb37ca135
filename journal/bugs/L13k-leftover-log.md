# L13k: A leftover log held up all changes after a restart of all

This page tells of 0.5.0. For what it leaves open, see [A node that has had peers never acts alone](../decisions/never-alone.md).

Found by: a tester of the fix of L13j.

**Showed.** On four real nodes. One was dead until its replica had been replaced, and returned with a flipped bit in its copy of the directory. After a later restart of all, every change got 503, until a person moved a folder.

**Cause.** A node set aside only logs that its process had hosted. This one's first readable directory already placed the log elsewhere, so it stayed. Since [L13j](L13j-log-that-had-moved.md) such a log keeps a restarted catalog in doubt.

**Fix.** A node with an idle log that its copy places elsewhere asks the leader. If that is current and certain, and has the same version, the node notes the departure and sets the log aside.

**Tests.** `LeftoverLogTest`, `HostedPoolsTest.anIdleLogThatIsDropped...`.

**Rejected.** Going by the node's copy, or by the leader's news alone. The copy may be old and the leader deposed, and the log may then be a pool's only one.

**Cost.** After a wrong `vouch` for old catalogs, a log that had moved in the lost versions goes to `dropped/` too, where it is kept for a day. So does an old log, if a catalog that was founded anew places a pool of that name elsewhere.
A leftover that is first seen during the wait after a restart of most members still holds up changes, as L13j demands: nothing tells it from the sign of an old catalog.
