# M15d: A table changed the seller unseen, or still dropped a sale's new time

Found by: a tester of the fixes of [M15](M15-time-of-a-sale.md) and [M15b](M15b-owners-in-a-listing.md).

**Showed.** On a real node. `former_owner` gave a unit to `ADA` beside `Ada`, and no answer showed it. A listing whose `owner_from` had been emptied was "unchanged".

**Cause.** M15b made that column count, with no check of its spelling. Any listing was taken for one of 0.4.0, which has no times.

**Fix.** The seller is checked and shown like the owner. Only a listing without the column `owner_from` leaves a planned sale alone.

**Test.** `PlannedSaleTest`, its last two cases.

**Cost.** One optional field in the catalog's requests.
