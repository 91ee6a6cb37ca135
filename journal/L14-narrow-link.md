# L14: A returning node behind a slow link got the same data again and again

**Showed.** 302 MB were sent for 26 MB at 0.4 MB/s, and the node was not ready after 421 s.

**Cause.** A large request was made again after at most 8 s, and one of 4 MiB needs 10 s there.

**Partly fixed.** The allowance doubles up to 128 s, and starts again when the connection breaks. A node also asks for its pools' units ever more rarely, and not each half second.

**Tests.** `NarrowLinkTest`, `HostingTest`.

**Still open.** The case that showed it, 90,000 units on real nodes at 0.4 MB/s, was still not ready after 300 s and 420 MB. Connections that carry what looks like
the dispatchers' estimates were full too. That was not traced, and has no test. The log's own copies could be ended by having a lane refuse a request whose last copy is unsent:
`noEntryIsQueuedTwiceOnALinkThatLosesNothing` shows them.

**Cost.** The first few copies are still sent while the allowance grows. On such a link, a request that is lost in silence waits as long as the allowance. After a long outage of the catalog, units may be fetched up to 16 s later. Below 32 kB/s copies pile up as before.
