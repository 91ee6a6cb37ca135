# M15e: A `former_owner` with no time was passed over in silence

Found by: a tester of the fix of M15b.

**Showed.** During a planned sale, `units change u1 former_owner=Carl` said "1 unchanged".

**Cause.** The column is read only with an `owner_from` that is still to come.

**Fix.** Without `owner_from` it gets a warning that says what to give. It is not refused, since 0.4.0 took such tables.

**Test.** `PlannedSaleTest.aSellerWithNoTime...`.

**Cost.** None.
