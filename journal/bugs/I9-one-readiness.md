# I9: A pool that could commit nothing was ready

Found by: the outside review of 0.4.0.

**How it showed.** With two followers' disks full or hung, no target was accepted while `/v1/ready`, IEC 104 and the metrics said ready. A follower that
was fetching what it had missed showed a replaced target as good. A node without a replica showed a cut-off replica's view. A shard without a leader was in no metric.

**Cause.** Readiness came from heartbeats and from having once caught up, and each interface added its own part.

**Fix.** `PoolStatus.ready` also needs `keepsUp`: no disk problem, no write or uncommitted entry older than 2 s and a round trip, and all applied that the leader
had that long ago. A leader's request says how far it is when the commit index cannot. Every interface reads that one flag, and none takes a stuck replica's
last word. A write that has waited 5 s is a disk finding. The station prefers a ready replica's reply. Shards have the replication gauges.

**Tests.** `KeepingUpTest`, `ClusterPlantTest`, `HostedPoolsTest.aStuckReplicasLastWordDoesNotStand`, `MetricsTest`.

**Cost.** One field in Raft's requests, which 0.4.0 skips. Under a leader of 0.4.0 a replica that is behind may still seem ready. An overloaded replica is not ready
while it lags, and the catalog's moves wait for it. A pool that writes nothing does not notice a full disk.
