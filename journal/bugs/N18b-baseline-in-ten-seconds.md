# N18b: With no majority, setpoints lasted for up to 13 s

Found by: a developer, while fixing or checking related bugs.

**Showed.** With `fence_ms` 3,000, slow links and a pool at its limit, a quarter of the power was still on 10 s after the majority was lost. Promise 5 says none.

**Cause.** A hold grows with the window, and may begin at the end of that window, or of a shard's grant.

**Fix.** `Reviser` cuts each hold to 10 s, less the drift and the window or grant. The planner sees the cut hold, and renews it in time.

**Test.** `NoMajorityMeansRestTest`.

**Tried.** Promising 13 s, which mends nothing.

**Cost.** None with the default window. With one of 3 s, the longest holds ride out 7 s of a maker's outage, and not 10.
