# L6: An empty disk never rejoined once the other founders were replaced

Found by: the outside review of 0.4.0.

**Seen.** Node 0 started empty, with founders 1 and 2 long replaced and no leader of the catalog. Every pool stayed stopped.

**Cause.** It knew only the founders' addresses, so its answers were dropped. Only a leader sent the directory unasked, and there was none until it answered.

**Fix.** The poll of a node that joined later already holds its address. A node that gets a poll with a later version than its own takes that address, and asks back.
Sending the directory to every silent member each second would also work, but costs its whole size for as long as a member is dead.

**Test.** `DeathDuringAJobTest.anEmptyDiskRejoins...`. The test cluster now drops messages to unknown addresses, as a node does.

**Cost.** None.
