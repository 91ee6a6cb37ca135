# I40: An IEC 104 setpoint from under a stop was followed after the resume (fixed)

Found by: a tester of the clients and connectors, on real processes.

**Showed.** A master sent 100 kW to a stopped pool over a stalled line, and then -50 kW through another node, which refused it. After the resume the line came back. The 100 kW were confirmed and followed.

**Cause.** A setpoint must be proved newer than the last value in the log. A resume after a stop did not count as one, so being newer than the stop was enough. A pool that had had orders but no target asked for no proof at all.

**Fix.** Each order counts, also before the first target.

**Cost.** A setpoint that follows a resume before the master has answered any later frame is refused, and must be sent again.

**Test.** `ControlRoomOrdersTest.aSetpointMustBeNewerThanTheResumeAndNotJustTheStop` and `SetpointTest.oneFromBeforeAResumeIsRefusedThoughThePoolHasHadNoTarget`.
