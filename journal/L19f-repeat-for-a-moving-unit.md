# L19f: A rating that its pool had missed was confirmed once the unit was on a move

Found by: a tester of the fix of [L19d](L19d-rating-of-a-moving-unit.md).

**Showed.** On five real nodes, with the pool cut off from the catalog. A lower rating got 503 "stored", the unit was moved, and the repeat got 200. The unit was then sent three times that rating.

**Cause.** A row waited only if it differed from the catalog's copy of the old slot, which already had the value.

**Fix.** For a unit that is on its way, any row that gives more than a pool waits for the old one.

**Test.** `ConfirmedChangeTest.norIsARatingConfirmed...`.

**Failed.** Making the row that begins a move wait too: a table of whole rows could then take no unit out of a pool that is down without a 503.

**Cost.** While the old pool is down, the repeat of such a table gets 503.
