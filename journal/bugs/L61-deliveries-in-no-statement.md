# L61: After a restore, deliveries whose commands were lost were in no statement

Found by: a reader of the manual (K70).

**Showed.** Units hand in the records that they held when the cluster was lost. Those got a receipt and were in `query unmatched`, but no owner's statement had them.

**Cause.** Statements are made from commands, which have the time and the target.

**Fix.** Both statements, and a month's sums, give that energy as `unmatched_up_kwh` and `unmatched_down_kwh`, in the quarter-hour where the record goes on. A record beyond its unit's ratings counts as nothing.

**Not chosen.** Adding it to `delivered_*`. It was given at an unknown time before that quarter-hour, under a target that is lost, so the pool's scores would be false. Records that had their receipt before the loss are gone too, so no time would make that curve whole.

**Cost.** Two columns. A statement reads the late records once more, but no commands.

**Test.** `StatementTest.deliveriesUnderLostCommands...`. Four assertions on whole rows got the two new cells.
