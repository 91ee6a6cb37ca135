# I10: The dashboard and the status showed what was no longer true

Found by: the outside review of 0.4.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A view stayed frozen for up to 150 s after a stall. | It rested for 20 times its last read. | It rests for 8 s at most. |
| A replaced target was "Live". | Any replica that answered was believed. | Only a ready replica's figures are shown as live. |
| A waiting node was "Ready, 0 replicas". | Replicas without a status were left out. | The page takes the readiness of `/v1/ready`. |
| Targets that had run out stayed in totals and charts. | They showed the last accepted target. | They show the one that the pool follows. |
| A shortfall's amount and cause, and a pool's own notice, were pushed out. | One list for all pools. | A card shows its pool's trouble, and each pool keeps its newest three notices. |
| A future owner was shown as today's, and a unit that was being moved as retired. | The page ignored `owner_from` and `moving_to`. | It shows them. |

**Tests.** The last six of `PageTest`, in a browser; `ClusterDiagnosisTest.neitherATargetThatHasRunOutNorTheFiguresOfAReplicaThatIsBehindAreListed`.

**Cost.** A pool's figures are blank during a failover. While a pool ramps down, its target is shown as zero.
