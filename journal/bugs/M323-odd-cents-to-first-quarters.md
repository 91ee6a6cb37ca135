# M323: Odd cents all went to a row's first quarter-hours

Found by: the sweep of 0.8.0 (money 11).

**Showed.** The first quarter-hour's owner got 14,454 cents for an exact 14,444.69.

**Cause.** Each row was spread over its quarter-hours in whole cents, and ties went to the first.

**Fix.** Rows are spread exactly. What is withheld is rounded for the month, as the owners' parts are.

**Tests.** `PayTest.oddCentsDoNotGoToARowsFirstQuarterHours`. The SQL that checks each owner's cents had copied the rounding, and now has none there.

**Cost.** Running `pay` again on a month that 0.8.0 has paid may write a correction of those cents.
