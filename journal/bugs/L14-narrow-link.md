# L14: A returning node behind a slow link got the same data again and again

Found by: the outside review of 0.4.0.

**Showed.** 302 MB were sent for 26 MB at 0.4 MB/s, and the node was not ready after 421 s.

**Cause.** Counting the frames on the link showed three senders that repeat what is only slow.
- The log: a heartbeat overtook a large request, and its answer was taken for that request's loss.
- The lessons of each of twelve logs, 82 KB, were asked for again every 500 ms, even by a replica whose roster was too old to use them.
- The units' pages were asked for again every 500 ms.

**Fix.** The question whether a request was lost now travels behind it (`Wire.sendBehind`, `Outlet`), so no timer has to guess. A replica asks for lessons only once it
has caught up, and waits longer whenever one comes late (`AnswerWait`). So does the courier of segments, which gave up a first piece of 256 KB after 500 ms. Pages are asked for ever more rarely.

The case that showed it is ready after 94 s. Its data alone takes 66 s.

**Tests.** `NarrowLinkTest`, `NodePeersTest.aMessageThatIsSentBehind...`, `ResponseTransferTest`, `NothingIsLostTest.aDiskIsFilledOverALink...`, `HostingTest`.

**Tried.** An allowance that doubled up to 128 s. The first copies were still sent, a real loss waited as long, and the node was not ready after 300 s.

**Cost.** A lost request of 15 to 64 KiB is made again after a second, where it was 200 ms. After a long outage of the catalog, units may be fetched up to 16 s later.
