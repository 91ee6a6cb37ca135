# L10: A replica was released before its removal was committed

Found by: the outside review of 0.4.0.

**Showed.** The leaver deleted its log, the others lost power before the removal was on their disks, and they waited for it for ever.

**Cause.** `members()` gave the roster in memory, committed or not.

**Fix.** It also keeps the members of the newest roster whose commit mark is durable (`SettledRoster`).

**Test.** `ReleaseBeforeCommitTest`.

**Cost.** A release comes one sync later.
