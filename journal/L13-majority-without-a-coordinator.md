# L13: A majority on sound disks had no coordinator

**Showed.** Node 0 was restarted on a full disk and lost its vote. Then node 1's disk filled. Node 0 got room, and the pools stayed stopped until node 1 did too.

**Why it must wait.** The voters are 1 and 2, and node 1 cannot record that node 0 votes again. If 0 and 2 went on, and 2 then came back on an old disk, 1 and 2 would
trust their roster of two, ask nobody else, and lose what 0 and 2 had committed. That is one lost disk, which the promises allow.
Keeping a dead member's vote until a second replica restarts does not work: by then no majority is left to take it away.

**Fix.** A replica says when it cannot write, and then counts as a lost voter. `status` names it, and the one command that ends the wait, if making room is not possible.

**Test.** `GivingUpTest.aVoterThatRunsAndCannotWriteIsNamedAndCanBeGivenUp`.

**The catalog that was rolled back** refused changes for ever. Its leader now logs the lost versions again (`Rebuild`): the newest directory, and the pages that the pools' hosts
keep as they came, waiting transfers included. It makes no new version, and waits until every node is heard, so no version gets two meanings. Tests: `RebuildTest`, and `MembershipTest.aCatalogThatLostItsHistory...`.

**Still open.** Each case needs a restore, and each is beyond a minority of lost disks.
- Every node of a pool has restarted too. The pool's own log has its units, but not the transfers that wait, and a shard's has them retired while it does not own them.
  `RebuildTest.unitsThatOnlyTheirPoolsLogHoldsComeBack` shows it.
- Every member's disk is empty, and some were added after the founding. Those never found a group, so there is no leader to rebuild it.
  They must not: one that did could not tell this from a cut. `aGroupThatHasChangedItsMembers...` shows it.
- Members on old disks make as many versions as they lost before they hear a node that knows more. Nothing is then ahead, and a slot can have one unit in the catalog and another in its pool's record.
  `aCatalogThatHasOvertaken...` shows it, and [L13b](L13b-two-histories.md) has what was weighed.

**Cost.** A host keeps each page twice, once encoded.
