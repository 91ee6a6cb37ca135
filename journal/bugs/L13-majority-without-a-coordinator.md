# L13: A majority on sound disks had no coordinator

Found by: the outside review of 0.4.0.

**Showed.** Node 0 was restarted on a full disk and lost its vote. Then node 1's disk filled. Node 0 got room, and the pools stayed stopped until node 1 did too.

**Why it must wait** ([L13f](L13f-two-full-disks.md)). The voters are 1 and 2, and node 1 cannot record that node 0 votes again. If 0 and 2 went on, and 2 then came back on an old disk, 1 and 2 would
trust their roster of two, ask nobody else, and lose what 0 and 2 had committed. That is one lost disk, which the promises allow.
Keeping a dead member's vote until a second replica restarts does not work: by then no majority is left to take it away.

**Fix.** A replica says when it cannot write, and then counts as a lost voter. `status` names it, and the one command that ends the wait, if making room is not possible.

**Test.** `GivingUpTest.aVoterThatRunsAndCannotWriteIsNamedAndCanBeGivenUp`.

**The catalog that was rolled back** refused changes for ever. Its leader now logs the lost versions again (`Rebuild`): the newest directory, and the pages that the pools' hosts
keep, waiting transfers included. It makes no new version, and waits until every node is heard. `CatalogRebuildTest` has each case, and `RollbackSeedsTest` draws disks of any age.

| case | fix |
| --- | --- |
| Every node of a pool has restarted too. | Hosts keep their pages on disk (`PageFiles`). The pool's log would not do: it lacks the transfers that wait. |
| Every member's disk is empty, and some were added after the founding, so nobody founds the group. | The first member does, once all nodes have said for 15 s that they have no log. |
| Members on old disks make changes before they hear a node that knows more. | They wait for every node that they list: [L13e](L13e-changes-on-old-disks.md). If they go on all the same, both sides find out when they meet: [L13b](L13b-two-histories.md). |
| No node's copy has the lost versions, but a pool's log has taken one. | The log keeps its definition's author, and takes none of another history. Changes are refused, and the pool is named. |

**Still open, and cannot be closed.** The nodes that know more are silent, and were all added after the old disks were copied. The members then read and hear exactly what those of the
sound, smaller cluster did, which must take changes. Joining the two histories takes a restore. `StartOfAllTest.nothingIsConfirmedWhileOnly...` shows it.
Disks from before the first change are the same case: the members found another cluster.
If no disk holds a lost change, nothing shows that it was made. If a directory has it and no disk has its page, the refusal names the pool.

**Cost.** A host writes each changed page of its pools to disk, in the background.
