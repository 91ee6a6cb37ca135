# S23: A report during a late step of the battery states no doubt (open)

Found by: a tester of the fix of [S15](S15-spike-of-the-site-meter.md), which caused it.

**Showed.** That fix came with a change to `BusySiteTest`, which then skipped each report within 300 ms of a step of the battery. The former check, put back, fails in one of its six cases: a report is 560 W off, and states no doubt.

**Cause.** The battery now answers a step of its house 1.2 s later, which is past the former check's second of grace. The report is made 100 to 200 ms after that answer, and does not show it yet.

**Not chosen.** Undoing S15, by which a wrong reading reversed the battery.

**Test.** `BusySiteTest.alsoIfTheAgentFollowsTheHouse`. The other five cases pass the former check beside it.
