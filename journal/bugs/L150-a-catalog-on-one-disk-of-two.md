# L150: Two nodes lost a confirmed change with one disk

Found by: seed 86 of `GrowthSeedsTest`, alone of 400. It had been left out as beyond the promise.

**Showed.** Two founders created a pool, and the change was confirmed. Node 0 then lost its disk, and the pool never came back.

**Cause.** The catalog has an odd number of members, so on two nodes it has one. A new pool's log was not waited for, and neither was the other node's copy of the directory.

**Rule.** Two things, since a refusal alone would leave the clusters that exist, and those that grow or shrink to two nodes.

- No cluster is founded with two nodes. A founder of two with no label and no witness greets the other before it opens a port, and is refused if none answers. Two new ones thus refuse each other, and a replaced disk of an older cluster starts beside its peer.
- While the catalog has one member and there are other nodes, a change of a pool is confirmed only once their copies and the pool's log have it. A rebuild works from just those.

| not built | why |
| --- | --- |
| Refuse two founders in the config | An older cluster keeps that list for ever, also after it has grown. |
| Two members on two nodes | A dead node could then be removed only with `vouch --gone`. |

**Cost.** A refused start. On two nodes a new pool is confirmed only once its log runs, and with one node down every change of a pool gets 503.
A founder of an older cluster of two that has lost its disk and its witness, and whose fellow is gone for good, must join under a new number.

**Test.** `GrowthSeedsTest` with seed 86 unchanged, and 400 of 400 seeds. `FirstStartTest.twoNodesFoundNoCluster`, and the two after it.
