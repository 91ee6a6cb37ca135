# I1b: Setpoints were refused with no fault

Found by: a developer, while fixing or checking related bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| During an upgrade, a node without a replica refused every new value of a new connection, however often it was sent. | A replica of 0.4.0 does not say how long its last target has been in the log, so nothing was ever proved newer. | The node counts from when it first heard of that target (`FirstSeen`). |
| With round trips of over 250 ms between nodes, a follower refused every setpoint. So it did in 0.4.0. | Reading the last target takes it two round trips, and each read was given up after 500 ms. | The first reply is awaited for 2.5 s. The 500 ms are only for a better one. |
| With that mended, a follower still refused half of them at 600 ms, and all at 950 ms. | The read and the target took four round trips. | Past 200 ms a ready replica answers from what it has. An old answer gives a seq that is taken, so it cannot reorder anything. |
| A valid setpoint was refused when an absurd one followed it within milliseconds. So it was in 0.4.0. | The absurd one withdrew it before being refused itself. | The station refuses an absurd value at once. |

**Tests.** `FirstSeenTest`, `SetpointTest.anAbsurdOneLeavesTheOneBeforeItAlone`, the far replica of `LastTargetTest`, `ClusterPlantTest.aFirstReplyIsAwaitedForLongerThanABetterOne`.

**Cost.** In the first case the first try is still refused. A read that the network loses is repeated after 1.5 s, and no longer after 0.5 s.
At 950 ms a node without a replica still refuses one of three. By way of a follower the setpoint may be 3.5 s old at the coordinator, which refuses a target of that age however it came.
