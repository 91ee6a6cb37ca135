# L21: `status` hid known damage, and advised a word that lost targets

Found by: a tester of the log.

**Showed.** Five targets were on nodes 0 and 1. A bit flipped on node 1, which then started twice while node 0 was down. `status` showed no damage, and advised `vouch`. The targets were lost, also once node 0 was back.

**Cause.** The ballot kept the damage, but only a sole voter looked at it. All else went by what this start had found, and even then asked for the plain word. So a restart also let a damaged majority go on, with no leap.
And the repair removed the traces before the ballot was written: a power cut between the two forgot the damage.

**Fix.** Recovery reports the ballot's damage like any other, until the replica has caught up. A file marks it before the repair begins. Such a replica takes only `vouch --damaged --yes`, which first makes the pool's epochs leap.
The same word now ends the wait of a sole voter, and of a damaged majority. A plain word no longer makes a damaged member of the catalog sure of its disk.

A tester of this fix found that a damaged majority still went on if its own log was the longest, since it reached its floor. That now counts for nothing until a word is given, or a leader is heard.

A founder that starts empty is [treated alike](L152-a-plain-word-for-an-empty-disk.md).
The word for damage draws a new lineage if most voters have answered. A node that comes back with more than those had is then kept out, and keeps its log. With fewer answers it draws none: this node may only be cut off, and would keep out a sound majority.
A tester of that gave the word to two nodes at once. Each drew its own mark, and the pool stayed down as founded twice. So this mark is worked out from the one before.

**Test.** `KnownDamageTest`, `DiskFaultsTest.withAMajorityDamaged...`, `DamagedOnlyReplicaTest`.

**Cost.** A script that vouches for a damaged only replica needs the two options. A damaged majority waits for a person, however often it restarts.
