# L19d: A moving unit's rating was lowered without its old pool

Found by: a tester of the fix of L19b.

**Showed.** On five real nodes, with the old pool cut off from the catalog. A rating of 1 kW was confirmed, and the unit was then sent up to 3.1 kW.

**Cause.** Only a row with a standing or an owner waited for the old pool.

**Fix.** So does one that differs from the old slot in any other value.

**Test.** `ConfirmedChangeTest.norIsItsRatingLowered`.

**Cost.** That of [L19](L19-confirmed-and-not-followed.md), for these rows too.
