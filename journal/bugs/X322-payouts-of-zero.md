# X322: Corrections that cancel give payouts of zero (open)

Found by: the sweep of 0.8.0.

**Shows.** If corrections of two kinds of revenue cancel for an owner, `payouts.csv` has a row of 0.00 with a reference. The manual says that it has none.

**Cause.** `Payout.hasARow` asks whether any kind has changed, and not the sum.

**Not mended yet.** No fix was tried.

**Test.** `PayTest.correctionsThatCancelGiveNoPayoutOfZero`, marked.
