# X316: A trade is proposed for a stopped pool (open)

Found by: the sweep of 0.8.0.

**Shows.** `schedule propose` proposes trades for a stopped pool, which follows no schedule, and `schedule apply` loads them. Neither mentions the stop.

**Cause.** `ProposalRoute.stockOf` ignores orders.

**Not mended yet.** No fix was tried.

**Test.** `ProposalOfAStoppedPoolTest`, marked.
