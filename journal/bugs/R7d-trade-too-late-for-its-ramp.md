# R7d: A trade that came too late for its ramp was dropped in silence

Found by: a tester of the core.

**Showed.** On a real node with a ramp of 15 minutes. A trade for the quarter-hour in progress, with 6 minutes left, was answered "unchanged". One for the next quarter-hour lost its beginning.

**Cause.** A step's ramp begins half its length before it, and the past is never changed. Only rows that were wholly past were named.

**Fix.** The answer names each row that would have changed something in that span, and says from when it counts. A repeat of a row that was in time is still just unchanged.

**Test.** `ScheduleDeskTest.aTradeWhoseRampCannotBeginInTimeIsNotTakenInSilence`.

**Rejected.** Taking the row: its ramp would rewrite what the pool owed in minutes that are over. Refusing it: one late row would keep out the rest of the day's table.

**Cost.** None.
