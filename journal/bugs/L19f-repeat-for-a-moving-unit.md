# L19f: A rating that its pool had missed was confirmed once the unit was on a move

Found by: a tester of the fix of [L19d](L19d-rating-of-a-moving-unit.md).

**Showed.** On five real nodes, with the pool cut off from the catalog. A lower rating got 503 "stored", the unit was moved, and the repeat got 200. The unit was then sent three times that rating.

**Cause.** A row waited only if it differed from the catalog's copy of the old slot, which already had the value.

**Fix.** Any row that gives more than a pool waits for the old one.

**Test.** `ConfirmedChangeTest.norIsARatingConfirmed...`.

**Failed.** Sparing the row that begins a move: a tester had a missed rating confirmed by just that row.

**Cost.** While the old pool is down, a move by a whole row is stored and gets 503. `units move` does not.
