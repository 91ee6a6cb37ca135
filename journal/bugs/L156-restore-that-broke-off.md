# L156: The node world took a restore that broke off for finished

Found by: seed 3000000005 of `CrampedNodesTest`, which broke `RECOVERS`. The fault was the world's, and the product is unchanged.

**Showed.** After the cluster was lost, two pools never took a target again. `status` called their records lost, and said to run `tidewell restore`.

**Cause.** The backup had nothing of a third pool. The node that `restore` asked crashed as it began, so the command named that pool, said that the connection was closed, and exited with 2.
The world's boss read only the lines about pools. It took the two that were not named for restored, and never ran the command again, as its help and the manual say to.

**Rule.** The boss gives up the rest only after a restore that ran to its end. One that exits with 2 is run again, within the same time limit.

**Cost.** None. No check, limit, fault or seed has changed, and a run takes another course only from such a restore on.

**Test.** `CrampedNodesTest`, with that seed unchanged.
