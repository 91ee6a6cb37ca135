# X310: Promised test loads never come in a pool that is small or at rest (open)

Found by: the sweep of 0.8.0.

**Shows.** A pool gives no test load under targets of zero, nor one above a quarter of its band. So a dead battery can keep its capacity pay and stay off the list of troubled units, and a mended one can go on earning nothing.

**Cause.** `ExamLoads.begin` has those two limits, which the promise of a test within two minutes, and every 5 minutes after a failure, does not have. `Following.failsAt` lets a failure stand until the unit follows.

**Not mended yet.** No fix was tried.

**Test.** `ExamLoadsTest.aNewUnitIsTriedUnderTargetsOfZeroToo`, for the pool at rest, marked.
