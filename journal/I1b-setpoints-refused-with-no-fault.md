# I1b: Setpoints were refused with no fault

| How it showed | Cause | Fix |
| --- | --- | --- |
| During an upgrade, a node without a replica refused every new value of a new connection, however often it was sent. | A replica of 0.4.0 does not say how long its last target has been in the log, so nothing was ever proved newer. | The node counts from when it first heard of that target (`FirstSeen`). |
| With round trips of over 250 ms between nodes, a follower refused every setpoint. So it did in 0.4.0. | Reading the last target takes it two round trips, and each read was given up after 500 ms. | The first reply is awaited for 2.5 s. The 500 ms are only for a better one. |

**Tests.** `FirstSeenTest`, `ClusterPlantTest.aFirstReplyIsAwaitedForLongerThanABetterOne`.

**Cost.** In the first case the first try is still refused. A read that the network loses is repeated after 1.5 s, and no longer after 0.5 s.
