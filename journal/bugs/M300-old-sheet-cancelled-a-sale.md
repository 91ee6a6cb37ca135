# M300: An old spreadsheet cancelled a planned sale

Found by: the sweep of 0.8.0 (users 5).

**Showed.** A table with new ratings and today's true owners removed a sale that was planned for 20 days later, so the seller would have gone on being paid.

**Cause.** `UnitEditor.owned` compared the row with the owner to come, and so took today's owner for a handover.

**Fix.** A row that states what is true now changes no plan. While a sale is planned, only a row with a time of its own changes it, and one that names a third owner with no time is refused.
The first form also passed over a row with today's owner and a time that had passed. A tester showed that a call-off which was typed a minute late then did nothing, with exit code 0. Such a row is refused again, with advice that fits a call-off.

**Tests.** Three in `PlannedSaleTest`. `OldListingTest.itBringsTodaysOwnersToAnOlderFleet` had used this very fault to stage an older fleet. It now calls the sales off with a time, and its assertions are the same.

**Cost.** A script that called a sale off by naming the seller must give `owner_from` too.
