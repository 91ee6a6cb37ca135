# L14b: A snapshot on a slow link was begun anew for ever

Found by: a developer, on a rerun of the case of [L14](L14-narrow-link.md).

**Showed.** On real nodes. After 421 s and 412 MB the node was not ready. The case's changes now take longer, so its pool had been split, and had a snapshot of 32 MB and a busy log.

**Cause.** The leader took a snapshot every 400 entries, also while a follower was fetching the last one. Only the limit in bytes waited for that. On that link a snapshot took 80 s or more, about as long as 400 entries.

**Fix.** The limit in entries waits too, up to the next multiple of 3,200.

**Test.** `NarrowLinkTest.aSnapshotIsNotReplacedWhileItIsFetched`.

**Rerun.** The case is ready after 165 s. A healthy node's folder alone takes 166 s on one link.

**Cost.** A leader holds up to eight times the entries for such a follower, within the same limit of bytes. A link that cannot carry a snapshot in 3,200 entries is still too slow.
