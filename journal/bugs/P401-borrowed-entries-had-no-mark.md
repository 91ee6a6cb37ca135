# P401: An emptied replica that borrowed its entries was kept out as an older log

Found by: `NodesWithKeptSetpointsTest`, seed 4,000,000,028. The code at fault is in 0.8.0 too.

**Showed.** A pool had lost all its disks and was restored. Later one node got an empty disk while the pool had no leader. All three nodes then said that the pool "was founded twice", and that node never caught up.

**Cause.** The empty replica borrowed 61 entries from a peer. It took on the mark of a log's lineage only with a leader's request, so it had those entries and no mark. A log that was founded anew takes such a one for the log from before.

**Fix.** An empty replica takes on the mark of any message that brings it entries.

**Test.** That seed, which fails without the fix. It has no scripted test yet.

**Cost.** None is known.
