# L4: A node of the old cluster overwrote a restored one

Found by: the outside review of 0.4.0.

**Showed.** It booted after a restore. The others took its directory at their next start, and deleted restored replicas.

**Cause.** Any higher version of the directory was taken from any node, and nothing told two foundings apart.

**Fix.** The catalog's first change brings a random id, and a running cluster gets one from its first upgraded leader. Each peer connection names it before
any message. Nodes with another are ignored in every part, and `status` names them. A directory with no id agrees only if it ends before the version that brought
the id, so a node that is being upgraded is admitted, and one from before a restore is not. A dropped log is moved to `dropped/`, and kept for a day.

**Tests.** `OldClusterTest`, `ClusterOriginTest`, `HostedPoolsTest.aDroppedPoolsLogIsSetAsideForADay`.

**Not built.** The id in the greeting or the label: 0.4.0 refuses both, so no upgrade in turn and no way back. It is in a node's row, which 0.4.0 passes on unread.

**Cost.** Each peer connection carries one more message of 16 bytes, and each message is checked against it. A dropped log takes its space for a day longer.
A node of another founding must be emptied by hand.

**Limits.** A node with no directory joins the cluster that answers first, so stop the old node before emptying another. A cluster founded by this release admits no 0.4.0 node.
