# O401: Stale reports were dropped no faster than they could be read

Found by: reading the inbox, after a starved pool had refused targets as "too far behind" for 8 s.

**Cause.** A turn took 64 KB from the inbox, whether those reports were read or dropped for their age. A pool that got too few turns thus never caught up.
Its picture stayed stale, so it commanded nothing, and no unit was asked for a slower pace.

**Fix.** Reports that are over 2 s old, which every queue drops, do not count towards a slice.

**Tests.** `InboxTest.aStaleBacklogGoesInOneTurn`, which came with the fix.

**Cost.** None was seen. It was measured only together with [O400](O400-a-large-pool-starved-unseen.md).
