# R9: Answers of 200 lacked notices and availability

Found by: the outside review of 0.4.0.

**How it showed.** Two adjacent periods together lacked notices. Availability past retention was an empty table.

**Cause.** Segments were chosen by the times of their revisions, and notices by when they were raised. Stubs were passed over.

**Fix.** `NoticeScan` reads the segments on both sides, and the whole tail. A notice that was sealed later than the links can show counts at the latest time that they do, so periods still add up. A stub within the period is refused.

**Test.** `AllRowsOrFailureTest`.

**Cost.** Exports have format 5, and a few more segments. A period that starts within an hour of rows that retention took is refused.
