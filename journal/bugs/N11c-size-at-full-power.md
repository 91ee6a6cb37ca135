# N11c: A `short` for a target beyond all units was too small (partly open)

Found by: the audit, seed 8507.

**Showed.** A pool of 471 kW jumped from -471 to 2,355 kW for 2 s. Its `short` came at once with 863 kW, and power lacked at least 1,933 kW.
In the lab, a target just beyond 120 real units was told with a seventh of its lack after a reversal.

**Cause.** The size was what would lack with all units at full power. Slow, resting and rationed units do not get there by the deadline.

**Fix.** `Reachable` works out how far each unit gets within a deadline, and shards add that to their sums. A size that is told early is by that power, and one at the last call by the forecast.

| jumps of loaded pools, with and without shards, to 3.5 and 5 times what was sold | told, of what lacked at the deadline |
| --- | --- |
| ideal units | 84 to 103% in 16 runs |
| real units | 81 to 101% in 32 runs |
| real units, at a deadline of 8 s | 100 to 143% in 16 runs |

**Tests.** `ShortSizeTest.oneJustBeyondAllUnitsLacksWhatTheyDoNotReachInTime`. The audit's run was not repeated.

**Tried.** Adding each tier's room to the forecast gave up to three times the lack, since units that must wait a moment for their next command had no room.

**What no size can know.** It holds if the target stands until its deadline. A newer one that turns power back leaves more lacking, and has not been sent when the notice is.
One pool lacked 0.74 of what was sold if the target stood, and 1.59 if it was replaced after 2 s. Both runs are the same up to the notice, which said 0.69, so no size is within a fifth of both.
`andOfABriefTargetFarBeyondAllUnitsAfterAReversal` is expected to fail. Taking the deadline to come 0.4 s sooner gave 0.76.
A pool whose units have never moved is taken for quicker than it is, and gave as little as 43% (`alsoInAPoolThatHasNeverMoved`, expected to fail under [N11](N11-size-of-a-notice.md)).

**Cost.** One more pass over the units' rows for each survey that a verdict or a shard's sums rest on. It was not measured.
