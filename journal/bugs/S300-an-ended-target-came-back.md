# S300: An ended target came back in full, even against a manual order

Found by: the sweep of 0.8.0 (verdicts 1).

**Showed.** A pool with slow units and a deadline of 300 s went from 40 to 200 kW, and that target was ended 10 s later: by a manual order, a stop and a resume, by running out, or by a lower award. A minute later the pool gave 203 to 210 kW for 40, mostly with no alarm.

**Cause.** Slow units go to every target that they have not reached while its deadline lasts. Nothing that ends a target told the planner so.

**Fix.** Each revision says from which epoch on targets are still sought (`sought_from_epoch`). `Timeline` raises it with each new order, when a target runs out, at each step of its ramp, and for the first target after any of them. The coordinator raises it when the award falls under `limit_to_award`. Every replica and shard reads it from its log, so a successor knows it too.

A flag on the aim was the first idea. It lost because a shard's log has no `run_out`, and because followers are not aimed anew within an epoch, so a successor would have brought the target back.

**Test.** `EndedTargetsTest`: four endings, on quick, slow and mixed pools, with failovers and shards. Of its first 32 cases with slow units, 29 failed.

**Cost.** One field in each revision after a pool's first order or silence, which 0.8.0 ignores. Under `limit_to_award` a new coordinator does not know the earlier award, so it seeks only the newest target.
