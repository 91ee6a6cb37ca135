# L12: A cut-off node listed old pools, and a new pool got 404

Found by: the outside review of 0.4.0.

**Seen.** `GET /v1/pools` gave 200 with old settings, or no pools. A target for a pool that was just confirmed got "there is no pool".

**Cause.** Both read the node's own copy. The 404 took a poll of up to 400 ms ago for proof.

**Fix.** `Catalog.confirm` asks the leader for its version, which a majority confirms, and waits for the own copy to reach it. Listings do that first, or answer 503.
A request for an unknown pool does it for a second at most. A known pool never asks, so dispatch needs no catalog. `?stale=true` gives the own copy, for backups.
A node has one such question in flight, and the leader answers it outside its queue of changes.

**Tests.** `ListingTest`, and `FollowingTest.aCopyThatIsConfirmed...`.

**Cost.** A round trip for each listing, and up to 8 s for the 503. Two `pools create` of one name in the same instant can still both pass its guard.
