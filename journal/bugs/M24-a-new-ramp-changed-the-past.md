# M24: A new ramp changed the schedule of the past

Found by: a tester of pay.

**Showed.** An hour after a schedule had ended, `schedule_ramp_ms` was raised. The quarter-hour after that end got 1.06 kWh of scheduled energy, and a correction.

**Cause.** A time without revisions was worked out by the newest settings, ramp included.

**Fix.** It keeps the ramp of the last revision before it (`ScheduledPower.keepRamp`).

**Test.** `LongRestTest.aNewRampDoesNotAlterThePast`.

**Cost.** A ramp that is changed during a stop counts only from the next revision. The series of a quarter-hour that is not settled yet still takes the newest ramp, since an export must read alike in every release.
