# M301: Offers sold power that was not there, or none at all

Found by: the sweep of 0.8.0 (users 2 and 3, money 3, 6, 7 and 8, tools 8).

**Showed.** `offer` bid 160 kW on 40 kW of ratings after units had left, dropped the outages of suspended units, and ignored a limit or trade just after its block. It bid 0 after a passed test, halved when a limit was raised, and failed under retention.

**Cause.** It subtracted plans from a history whose conditions it did not know.

**Fix.** The record gives those conditions, and each past hour is judged by them. [The decision](../decisions/offers-of-a-changing-fleet.md) has the rules and the options.

**Tests.** Four in `OfferCommandTest`, `PastConditionsTest`, and the property test `ChangingFleetTest`.

**Cost.** `offer` and `schedule apply` now list the pool's units, and the node reads the revisions and changes of 29 days beside the series. That was not timed on a large record. The three quarter-hours before a limit or trade are bid lower.
