# R6c: Restoring one log changed the tokens in the record of the others

Found by: a developer, while fixing or checking related bugs.

**How it showed.** On three real nodes, a shard was restored alone. The pool's and the other shard's unsealed revisions then had token 179930172608 in place of 1, and were sealed so.

**Cause.** A restore raises the leap of all a pool's logs. A revision's token was worked out when it was read, from the leap of that moment. Replicas that built a segment on either side of the leap would also have disagreed.

**Fix.** At a leap, each unsealed revision keeps the base that it was committed under.

**What failed.** Doing so in every log changed a seal of `GoldenTest`: a replica of an earlier release would have built another segment. It is now done only once all replicas have run this release.

**Test.** `WholeBackupTest.aLeapLeavesTheTokensOfEarlierCommandsAlone`.

**Cost.** Finish an upgrade before restoring a part of a pool.
