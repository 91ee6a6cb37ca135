# I42: Point 204 stayed off after a resume, in a pool that had had no target (fixed)

Found by: a tester of the clients and connectors, on real processes.

**Showed.** A pool was put on manual before its first setpoint, which was then refused. After the resume it was `idle`. A master that sends only on a change was never prompted.

**Cause.** The operator counted as silent only once the log had a target of its own.

**Fix.** An order counts too.

**Test.** `ControlRoomOrdersTest.aResumeAsksForATargetAlsoIfThePoolHasHadNone`.
