# K320: A split emptied a pool whose slow units had never connected

**Found.** A tester of the fix of [K303](K303-a-restore-doubled-slow-load.md).

**Showed.** Quick units carried 60 kW beside ten slow ones that had never connected. After a split the pool gave 0, for as long as their timer.

**Cause.** An heir bounded every slow unit with no row by its ratings, and since K303 it steered by that bound. The parent knew better, and its lesson could not say so.

**Fix.** The lesson says when a unit can have no load. The heir goes by that, and logs an empty row for its successors.

**Test.** `LoadOfALostLogTest.anHeirPresumesNothingOfASlowUnitThatItsParentNeverLoaded`.

**Cost.** A shard lists such a unit as silent, and not as never heard, as it did in 0.8.0.
