# N20: Slow links, a target's age, and a suspend (partly open)

**A suspend: fixed.** The JVM's monotonic clock stands still while the machine is suspended, so a node that woke took its old windows for open. `Suspends` adds the time by the kernel's uptime, which it reads whenever the wall clock has jumped. Test: `SuspendsTest`, with scripted clocks; no machine was suspended. Cost: one more clock reading in each call. A hypervisor that hides a pause from the uptime cannot be seen.

**Shards on slow links: open.** An answer needs the way to the coordinator, its commit, the way to the shard, that one's commit, and the way back, and each commit may wait for a revision in flight. That is up to six round trips, so beyond about half a second each it cannot come within 3 s, and is `unknown`. A retry is `accepted`. `ShardsOnSlowLinksTest.andAtOneOf900` shows it. A fix needs revisions that do not wait for each other, and was not tried.

**A target that waited in the network: no fix is possible.** A target that waited in the network and one that was sent late with an honest `age_ms` of 0 are the same bytes at the same time, so only the operator's period can tell them apart, as `Beat` does.

**A pipelined request: fixed.** The kernel dates only a connection's last bytes, so a target that lay behind another for 2.9 s looked new once a third had come. `Arrivals` dates each request as its head is read, and counts one that has another behind it from the one before it.
Test: `WebServerTest.soDoesOneThatLayBehindAnotherWithAThirdBehindIt`. Cost: such a target can be taken for older than it is, and refused. [N20b](N20b-part-of-a-request-behind.md) has the rest.

**A cut-off node's warning under another target's epoch** no longer takes that target's key: see N2.
