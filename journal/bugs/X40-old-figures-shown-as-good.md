# X40: Figures from before a pause were shown as `good`

Found by: a tester of the live figures, as a lead, and by the audit on starved nodes (run 14001).

**Showed.** A node just back from a pause or a cut showed `ready` and `good` beside figures that were 5 to 6.5 s old: -209 kW for a true 29.

**Cause.** Figures were dated by when they were read, in two places. A follower took the leader's summaries that had lain in its socket for new. And other threads read a copy of the replica's state, whose quality stood for as long as the replica was held up. Only IEC 104 dropped that copy after 2 s.

**Fix.** Figures age from when they were made. A follower counts from the earliest time at which the leader can have sent them. A copy that is 2 s old is `partial` at best, in the status, the metrics and the dashboard.

**Test.** `MeterSumQualityTest.figuresThatWereHeldUpOnTheirWayAreNotLive`, and `ReplicaSightingTest`.

**Cost.** A follower that has just started shows no figures until the leader has echoed its clock.
