# M15: A new time for a planned sale was dropped, and the wrong owner was paid

Found by: a tester of the operator's tools, and a tester of the core.

**Showed.** On a real node, with no fault. A sale to Bob was planned, and then postponed, or brought forward to now. `units change` said "1 unchanged", and the record was sealed by the first time.

**Cause.** A unit's `owner` is the one to come. An edit that named that owner was taken for no change, and a later time left the earlier one standing.

**Fix.** A new time replaces that of a planned change to the same owner. A row that names that owner and no time may mean either, and is refused, as is a time with no owner.
A listing of 0.4.0 has no such column, and still changes nothing.

**Test.** `PlannedSaleTest`.

**Rejected.** Taking a row with no time for "now", as the default is: a table that is applied every night would pay the buyer early, and the record is never rewritten.

**Cost.** A table that names a planned owner needs its `owner_from` until that time.
