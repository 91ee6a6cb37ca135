# P50: `limits apply` succeeded, and missed units that were about to move (fixed)

Found by: a tester of orders and limits, on real processes.

**Showed.** A pool was cut off from the catalog, and its units of one area were moved. That area's first limit, of zero, was confirmed. The area gave 28 kW for as long as the cut lasted.

**Cause.** A moving unit counted only for the pool that it goes to.

**Fix.** The pool that it leaves is in the area too, with no part of the limit. So it gets the limit, and the answer waits for it.

**Test.** `AreaPartsTest.norUntilThePoolThatStillSteersItsMovingUnitsHas`.
