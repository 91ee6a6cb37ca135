# N20: Slow links, a target's age, and a suspend (partly open)

Found by: the outside review of 0.4.0.

**A suspend: fixed.** The JVM's monotonic clock stands still while the machine is suspended, so a node that woke took its old windows for open. `Suspends` adds the time by the kernel's uptime, which it reads whenever the wall clock has jumped. Test: `SuspendsTest`, with scripted clocks; no machine was suspended. Cost: one more clock reading in each call. A hypervisor that hides a pause from the uptime cannot be seen.

**Shards on slow links: fixed up to 0.7 s.** An answer needs the way to the coordinator, its commit, the way to the shard, that one's commit, and the way back: two to four round trips. It took up to six, for two reasons.
A renewal went into the log just before a forwarded target came, since the pause for that target allowed for its way but not for the doubt in the last one's date. And the first grant after a rest was too short to use, since a shard learned its need only from grants.
Between far nodes the pause is now half a round trip longer, and a shard with no grant asks by its own round trip.
Tests: `ShardsOnSlowLinksTest.andAtOneOf900` and the next. Cost: between far nodes, a correction for a target that no other follows starts half a round trip later.

**Beyond that no fix is possible in this design.** Through a follower, with a shard that another node leads, the four round trips are over the 2.8 s in which every target is answered, so the answer is `unknown`. A retry is `accepted`.
The two commits cannot overlap, since no grant may leave before its commit. A follower that answered from the shards' news would save half a round trip, and still need 3.15 s at 0.9 s.
`andAtOneOf900IfTheyDo` shows it. Through the coordinator it is three round trips, which is enough up to 0.9 s.

**A target that waited in the network: no fix is possible.** A target that waited in the network and one that was sent late with an honest `age_ms` of 0 are the same bytes at the same time, so only the operator's period can tell them apart, as `Beat` does.

**A pipelined request: fixed.** The kernel dates only a connection's last bytes, so a target that lay behind another for 2.9 s looked new once a third had come. `Arrivals` dates each request as its head is read, and counts one that has another behind it from the one before it.
Test: `WebServerTest.soDoesOneThatLayBehindAnotherWithAThirdBehindIt`. Cost: such a target can be taken for older than it is, and refused. [N20b](N20b-part-of-a-request-behind.md) has the rest.

**A cut-off node's warning under another target's epoch** no longer takes that target's key: see N2.
