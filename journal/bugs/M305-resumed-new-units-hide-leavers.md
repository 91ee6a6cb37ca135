# M305: New units that were enrolled as suspended hide those that left from an offer

Found by: a tester of the mend of [M301](M301-offers-of-power-that-is-not-there.md).

**Shows.** 36 units that are not installed yet are enrolled as suspended. They are resumed on the day on which 36 of the 40 working ones are retired. `offer` bids 99 kW on 20 kW that work.

**Cause.** A resumption counts against units that left, so that an hour's suspension does not lower the offers of two days. The catalog does not know whether a suspended unit has ever been active.

**Fix.** A unit's row says that it came to its pool suspended and has not been active since, and its first activation counts as joining. A restore marks every suspended unit so, which can only lower an offer. Letting nothing make up for a loss would be simpler, but then a pool that was suspended for a minute has no offer for two days.

**Test.** `SavedFleetTest.aUnitThatHasNeverBeenActiveMakesUpForNoneThatLeaves`.
