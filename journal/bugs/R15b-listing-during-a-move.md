# R15b: A listing left out units that arrived while it was read

Found by: a tester of the fix of [R15](R15-old-listing.md).

**Showed.** On real nodes with 60,000 units. Three units arrived in a pool that had been read, and had left the one that was read next. A restore with that listing lost their moves.

**Cause.** Pools are read one after another, in pages.

**Fix.** After a slot that its unit has left, the listing reads each pool's new slots too. A table that has a unit both on its way and arrived means the latter.

**Test.** `OldListingTest.oneThatArrivesInAPoolThatHasBeenReadIsListed` and `aUnitThatArrivedBetweenTwoPagesHasOnePlace`.

**Rejected.** Starting again whenever the catalog changes, as a backup does: the listing is printed as it is read, and a busy desk would never get one.

**Cost.** One more request for each pool. Rows of such units come last.
