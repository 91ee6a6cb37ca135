# L71: A disk from before a pool was lost passed for a replica of the restored one

Found by: a tester of backup and restore.

**Showed.** On five real nodes, a pool lost its three disks and was restored. One node then started on a copy of its disk from before. In three runs of four it was ready, answered without the targets that were accepted since, and made a backup fail. In the fourth the pool had no coordinator.

**Cause.** Only a replica that founded a group alone drew a [mark](../../core/replication/README.md#lineage). Several founders began an unmarked log again, with the same terms and indexes as the lost one.

**Fix.** If the catalog has a log's id, or [knows of its record](L151-old-disk-of-an-upgraded-pool.md), its founders know that it has been founded before. They take a mark from the pool's leap, which each restore raises, and such a line takes no unmarked log. The two histories ignore each other, and every status names the node with the older one.
Neither is made to stop. Disks that were only mislaid must be able to go on, and before a restore they have the only record.

| not built | why |
| --- | --- |
| A random mark from each founder | Two leaders at a founding would make a fork. |
| The new line supersedes the old | One blank replica would stop two that had their disks back, and `status` would advise emptying those. |

**Cost.** One write at such a founding. The old disk has to be emptied by hand.

**Later.** A tester put two old disks back after the restore, which is beyond the promise. The old log led again, and `status` advised emptying the nodes that had its new targets. It now says to empty none in that case.

**Limit.** Two foundings with no restore between them have the same mark. Neither has taken a target. A pool that an earlier release founded again has no mark.

**Test.** `RestartRuleTest.aDiskFromBeforeAllWereLost...`, and the one after it.
