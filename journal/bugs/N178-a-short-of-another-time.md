# N178: A target that was met was `short` 48 s later

Found by: fresh seed 5000059 of the nodes in markets, on a405aadf.

**Showed.** A target was due at 84 s, and reached. At 136 s a new coordinator said `short`, by at least 6.4 kW.

**Cause.** That node had started at 121 s, and got the target from a peer's log. Its proposer was gone, so the target could have been due at any time from 84 s to its arrival. The planner counts from the latest, and so judged the four seconds from 121 s. Only `met` was checked against the earliest.

**Rule.** A target that a replica cannot date within half a second gets no `short` and no bounds from it. It is `unconfirmed` instead.

**Test.** `MetOnlyInTimeTest.norDoesSuchPowerRuleItOutOrBoundItsLack`.
