# N1: One report of one unit stopped every replica of its pool

Found by: the outside review of 0.4.0.

**Showed.** A unit that had sent `meter_age_ms` sent a changed value without it. Every replica threw on that report, again after each restart.

**Cause.** `Register.learnRefresh` clamped to a range whose top had become 0. Nothing stood between one unit's report and the replica.

**Fix.** The clamp is mended. For the kind, `PredictivePlanner.read` catches whatever a report throws, and tracks that unit afresh. It gets no load
for 45 s, is listed as `reports_wrong`, and counts in proofs as anything within its nameplate until the loads that it was really sent have run out.

**Tests.** `UndatedReportTest`. `FalseReportsTest` scrambles each field of one unit's reports and records, alone and together, through whole
replicas, and asks that every target is still delivered and `met`. 11 of its 31 cases failed before, 2 by this exception and the rest by N16.

**Idle liars.** With other draws, 6 of 64 seeds left a target unproved: a unit that had no load was in doubt by its nameplate for 10 s after each false report. What was sent to it is now kept apart from what it claims
(`SentCommandsTest.falseReports...`), and all 64 pass.

**Cost.** One more value of `trouble` in the API.
