# L303: After a true `vouch --all`, the status asked for it again and hid the way out

Found by: a tester.

**Showed.** One node died, and 3 s later the other two. The first and one other came back, and were vouched for. The status still told on-call to vouch for the first, which answered "no longer waits" each time and changed nothing. The finding that named `--gone` was cut off the screen.

**Cause.** A replica that is behind goes on asking its peers, and any round that lacked a dead peer's answer was shown as a wait for a word. This one waited for a leader.

**Fix.** A replica that has had its word asks for no other while a peer that has run ever since has what it lacks. The finding that names `--gone` is critical, and so comes first.
That `--gone` is needed here is by design, and stays.

**Test.** `GivingUpTest.aReturnedReplicaThatHasItsWordAsksForNoOther`.

**Cost.** None.
