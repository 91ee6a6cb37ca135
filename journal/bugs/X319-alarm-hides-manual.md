# X319: An alarm hides a pool's manual state from the count and the filter (open)

Found by: the sweep of 0.8.0.

**Shows.** A pool on manual that also has an alarm is missing from the dashboard's count of manual pools, and from the filter "Manual".

**Cause.** The headline and `matches` go by a pool's one worst state.

**Not mended yet.** No fix was tried.

**Test.** `PageTest.aPoolOnManualIsFoundAsSuchBesideItsAlarm`, marked.
