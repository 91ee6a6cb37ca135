# X322: Corrections that cancel give payouts of zero

Found by: the sweep of 0.8.0.

**Shows.** If corrections of two kinds of revenue cancel for an owner, `payouts.csv` has a row of 0.00 with a reference. The manual says that it has none.

**Cause.** `Payout.hasARow` asks whether any kind has changed, and not the sum.

**Fix.** A payout has a row only if its sum is not zero. The kinds that cancelled appear in the owner's next row, so the sum of all runs stays right for each kind that is paid.

**Test.** `PayTest.correctionsThatCancelGiveNoPayoutOfZero`.
