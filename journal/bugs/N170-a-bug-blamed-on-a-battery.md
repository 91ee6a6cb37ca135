# N170: The planner's own bugs were blamed on a battery

Found by: a review of the code's structure.

**Showed.** Nothing, which was the fault. Whatever the planner threw on a report was dropped, and the unit was listed as `reports_wrong`. No log, metric or test could show such a bug.

**Cause.** [N1](N1-one-report.md) put a catch around each report, so that one unit cannot stop every replica. It said nothing of what it caught.

**Rule.** Only a node's planner catches (`Planner.createEnduring`). It counts the bug in `planner_failures_total`, and hands it to the node's watch of background tasks, which logs it and has a critical finding.
The unit is still tracked afresh and gets no load for 45 s, but it is not listed as wrong. Every other planner throws, so a test, the lab and the smaller worlds fail at once.
The node world fails by its check `NO_EXCEPTION`, and a test of real nodes when it closes one that has counted any.

**Cost.** None while there is no bug.

**Test.** `OwnBugTest`. No known report throws, so it takes a part out of the planner.
