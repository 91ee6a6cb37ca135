# P82: A whole pool's test and its market did not exclude each other

Found by: a tester of the control room's tools, as two leads.

**Showed.** A manual target and a trade were taken during a whole pool's test, and not delivered. `POST /v1/pools/{pool}/test` began such a test while the pool had targets.

**Cause.** Only the test's beginning looked for a conflict, and only `tidewell prequalify` looked for targets.

**Fix.** The route reads the last minute's revisions, and the command's own check is gone. A manual target, an award or a trade that falls in such a test is refused.

**Tests.** `PrequalificationDeskTest.aWholePoolsTestAndItsMarketExcludeEachOther`, and `ControlRoomOrdersTest.noManualTargetIsTakenWhileAllUnitsAreUnderTest`.
