# R23: One pool's failure stopped the statements of the others

Found by: a tester of the operator's tools, by reading.

**Showed.** A pool that could not be sealed stopped all, and one that could not be issued stopped those after it.

**Cause.** `statement` let the first failure end it, where `backup`, `restore` and `verify` go on.

**Fix.** It goes on too, names every pool that failed, and exits with 2 as before.

**Test.** `CorrectionAfterARestoreTest.onePoolsFailureStopsNoOther`.

**Cost.** None.
