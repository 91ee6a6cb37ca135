# X44: The node world took a new node for a starved one

Found by: seed 1000000074 of `OverloadedNodesTest`, once other fixes had shifted it.

**Showed.** "Planned on a stale picture", while all four nodes had a backlog of 3 s.

**Cause.** The check's fault. A fifth node had been added since the backlog began, and had none. It became the coordinator, with a fresh picture.

**Fix.** Commands under a token that such a node holds are not judged by that check. Those of the starved nodes are, as before.

**Read by someone else.** Accepted: with no new node the check is as it was. Tokens are compared as bare numbers, so while a new node leads one log of a pool with shards, a starved shard's commands under the same number pass too.
