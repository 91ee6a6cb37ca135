# L13: A majority on sound disks had no coordinator

**Showed.** Node 0 was restarted on a full disk and lost its vote. Then node 1's disk filled. Node 0 got room, and the pools stayed stopped until node 1 did too.

**Why it must wait.** The voters are 1 and 2, and node 1 cannot record that node 0 votes again. If 0 and 2 went on, and 2 then came back on an old disk, 1 and 2 would
trust their roster of two, ask nobody else, and lose what 0 and 2 had committed. That is one lost disk, which the promises allow.
Keeping a dead member's vote until a second replica restarts does not work: by then no majority is left to take it away.

**Fix.** A replica says when it cannot write, and then counts as a lost voter. `status` names it, and the one command that ends the wait, if making room is not possible.

**Test.** `GivingUpTest.aVoterThatRunsAndCannotWriteIsNamedAndCanBeGivenUp`.

**Still open.** A catalog whose members have mostly lost their disks refuses all changes until the cluster is restored. Dispatch goes on. Other nodes hold the
directory and their own pools' units, but not the transfers that wait, so a rebuild needs a protocol of its own. None was tried.
`MembershipTest.aCatalogThatLostItsHistoryTakesChangesAgainFromWhatTheOtherNodesHold` shows it.
