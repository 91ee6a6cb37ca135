# M322: Payments in two currencies had one id

Found by: the sweep of 0.8.0 (money 9).

**Showed.** An owner's 50.00 CHF and 35.26 EUR had the same `id`, so a bank would refuse one.

**Cause.** The id left the currency out.

**Fix.** It has the currency. Runs that were written keep their ids, and later ones have other numbers.

**Tests.** `PayTest.paymentsInTwoCurrenciesShareNoId`.

**Cost.** A run of 0.8.0 that is lost and made again gets other ids, so the bank would not know it for a repeat. It must be put back from a backup.
