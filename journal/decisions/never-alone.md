# A node that has had peers never acts alone

## The problem

A node knew its peers only from its data folder, so an old or empty one could make it take itself for the whole cluster. Real processes showed 16 accepted
targets lost ([L2d](../bugs/L2d-former-home-on-an-old-disk.md)). Marked tests showed [L2](../bugs/L2-grown-from-one.md), L13 and [I13](../bugs/I13-forgotten-revocation.md).
A review of 0.5.0 found the worst case: with default settings, a cluster that grew from one node kept one replica of each pool.

Earlier pages called this impossible to close. They assumed that the data folder is a node's only memory, and that a restart never waits. Both are dropped.

## The rule

| part | closes | test |
| --- | --- | --- |
| A pool has at least min(3, nodes) replicas, raised by itself. | one old disk losing a pool of a grown cluster | `RedundancyTest` |
| An only voter starts once the catalog confirms its place, or on `vouch`. It also asks its learners. | L2d; a pool that has grown since that disk | `OnlyReplicaAloneTest`, `GrowthSeedsTest` |
| A witness outside the data folder keeps the last change of nodes or members. | L2, L13; an emptied founder that founds a second cluster | `OldDiskAloneTest`, `StartOfAllTest` |
| The catalog's only member founds nothing while another founder is silent. | the same on two founders, who have no witness | `OldDiskAloneTest` |
| Nothing is listed while the catalog is in doubt. | a stale listing that was called current | `StartOfAllTest` |
| A starting node serves nobody until it knows what is revoked. | I13 | `SharedRevocationTest` |

## Options that lost

| option | why |
| --- | --- |
| Forbid growth from one node. | It needs no witness, and covers a whole machine's image too. But clusters that have grown exist, and a trial could not become the real thing. |
| With a copy older than the witness, wait until a peer has that version. | Built first, and it deadlocked. The node had been the catalog's leader, and was killed just after a commit. No peer could learn that version without its vote. An old copy is now brought up to the witness's, which is a committed version too. |
| Do that for an empty folder as well. | A restore needs empty nodes. So an empty node waits for any peer's copy, and only then goes by the witness. |
| A witness of the nodes alone, without the catalog's members. | A node that went by it would still take itself for the catalog's only member. |
| Refuse to start where the witness cannot be written. | It would stop the upgrade of clusters that never need one. `nodes add` is held up instead, and `status` says why. |
| Let an admin begin a restore on an empty node that knows no revocations. | Built first. A revoked admin could found a second cluster on a node that had only lost its disk. Such a restore now begins with a `vouch` on the machine. |
| Keep revocations in the witness too. | A dead disk usually takes both folders. |
| Serve once most nodes have told their revocations. | An admin could then still vouch after a restart of all. But one old disk and a node that had missed the revocation would be such a majority. |

## A leftover log

A log on a node where the catalog does not place it may be the one sign of an old catalog ([L13j](../bugs/L13j-log-that-had-moved.md)), so it held up all changes after a restart of all.
The catalog now keeps each log's former hosts. Such a log raises no doubt if its node is one, and the pool's coordinator has the members that the catalog lists.
The coordinator's word alone was not enough: if all of a pool's former replicas are on old disks, they agree with an old catalog.
A note on the disk of the version that placed each log would cost a sync for each change, and is damaged by the same faults. 0.5.0 noted only founders, so its other leftovers still need `vouch`, which the message now names first.

## Wrong guesses

- That the catalog's lineup says who votes. A replica that gets its vote as the second of two keeps it when a third node is added, though the catalog lists it as a learner again. In 4 of 300 seeds the emptied founder then
  founded the pool anew, and the pool stopped. No seed lost an entry.
- That `nodes add` ends when the pool has its replicas. On real processes it said `Done` between two copies.

## Cost

- On two nodes both must run. A pool can no longer have one or two replicas on a larger cluster, and pools that had take up to three times the disk.
- An only replica among several nodes needs the catalog's majority, or a person, to restart. That state now lasts only until the pool has grown: 10 s for a pool with no units, in one upgrade from 0.5.0 on real processes.
- After a restart of most members, listings wait as changes do.
- After a restart of all with a node missing, `status` and `vouch` must be run on each node's machine. A node that starts cut off gives bare warnings over HTTP only, and none over IEC 104.
- A second folder, which must be emptied too to end a trial of a cluster that has changed its nodes.

## What is left

- A first node that loses its witness with its data, and starts cut off, still acts alone (`OldSoleFounderTest`).
- A log is only as safe as its voters until a growth has ended. In 1 of those 300 seeds the catalog's only voter lost its disk in the second in which it was adding the next. The pool went on, and the catalog stopped with two histories.
- Two sound disks can wait for a full one ([L13f](../bugs/L13f-two-full-disks.md)). That is a safe wait, and now a stated limit.
