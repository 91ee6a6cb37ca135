# L1b: A true word for a disk founded a pool a second time

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 3 of 400 seeds of the catalog over real logs. A pool's sole founder had left it, and was being copied to again when it was cut off. Its person vouched for the disk, which nobody had touched.
It committed entries of its own from the first on. When the cut ended, the real replica took itself for the fork too, and the pool stopped.

**Cause.** A replica that leaves deletes its log. When it joins again it has forgotten what it acknowledged, and its empty or partial log shows the roster of long ago.

**Fix.** A replica that joins with an empty log notes that in its ballot, and takes no word for its disk until it has caught up.

**Test.** `FormerMemberTest`. `JobsUnderFaultsTest` found it. `roster.pml` with `REJOIN` has the rule.

**Cost.** Such a replica waits for the others, whatever a person says.
