# X316: A trade is proposed for a stopped pool

Found by: the sweep of 0.8.0.

**Shows.** `schedule propose` proposes trades for a stopped pool, which follows no schedule, and `schedule apply` loads them. Neither mentions the stop.

**Cause.** `ProposalRoute.stockOf` ignores orders.

**Fix.** A pool under an order gets no proposal, and the command says why. `schedule apply` still loads a trade, which may lie after the order's end.

**Test.** `ProposalOfAStoppedPoolTest`.
