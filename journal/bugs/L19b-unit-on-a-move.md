# L19b: A unit on a move was suspended or sold without its old pool

Found by: a tester of the fix of [L19](L19-confirmed-and-not-followed.md).

**Showed.** On five real nodes, with the old pool cut off from the catalog. Both changes were confirmed. The suspended unit got 13 loads, and 14 of the other's were sealed under the former owner.

**Cause.** No edit of a moving unit waited for a pool, and a sale was looked for in the old slot alone. The old pool steers the unit until it has logged the move.

**Fix.** A row that gives a standing or an owner waits for the old pool, and a sale needs its coordinator. A mere move still does not wait.

**Test.** `ConfirmedChangeTest.aUnitOnAMove...`.

**Cost.** That of L19, for these rows too.
