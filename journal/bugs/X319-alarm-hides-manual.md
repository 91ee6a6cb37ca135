# X319: An alarm hides a pool's manual state from the count and the filter

Found by: the sweep of 0.8.0.

**Shows.** A pool on manual that also has an alarm is missing from the dashboard's count of manual pools, and from the filter "Manual".

**Cause.** The headline and `matches` go by a pool's one worst state.

**Fix.** The counts and the filter go by a pool's standing and its order.

**Test.** `PageTest.aPoolOnManualIsFoundAsSuchBesideItsAlarm`.
