# L1c: A voter that was given up could merge back through 0.4.0

Found by: a developer, while fixing or checking related bugs.

**Showed.** By reading. A node of 0.4.0 with no mark adopts the mark of any leader, and drops the list of who was given up. A voter of that release would have taken the new mark, and been admitted with its old log.

**Cause.** The lineage got a new meaning in the old format.

**Fix.** Once a voter is given up, the group's messages and files are in format 2, which 0.4.0 refuses. Until then they stay in format 1, so an upgrade in turn, and going back from one, work as before.
A replica that has a mark without its ancestors learns them from a peer.

**Tests.** `GivingUpTest.messagesAndFilesChange...`, `GrownFromOneTest.aReplicaThatGotItsMark...`.

**Cost.** After `vouch --gone`, a node of 0.4.0 takes no part in those groups until it is upgraded.
