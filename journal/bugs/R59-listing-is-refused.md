# R59: `units list` could not be applied again if its last label was a small number (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** With one unit in area `7`, `units apply` and `restore --units` refused the whole listing: "a decimal comma may have pushed 7 into the column area".

**Cause.** That guard is for tables whose rows leave out their last cells. A listing's never do.

**Fix.** In a listing, a row that is exactly as wide as the header has no split number. One that is wider is still refused.

**Test.** `ListingGoesBackInTest`.
