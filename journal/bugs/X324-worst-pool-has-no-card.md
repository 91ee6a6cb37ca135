# X324: The worst pool can have no card

Found by: the sweep of 0.8.0.

**Shows.** If more than twelve pools have an alarm, the dashboard's cards go by name, and the worst may have none. The list of all pools has it first.

**Cause.** `troubledFirst` sorts by level alone, so that cards keep their places, and the first twelve are taken from that order.

**Fix.** The twelve worst pools get the cards, which then keep their places by level and name.

**Test.** `PageTest.theWorstOfFifteenShortPoolsHasACard`.
