# N76: A pool's first target could raise an alarm at once

Found by: a developer who watched a quiet `tidewell local`.

**Showed.** Within a second of its first target, a sound pool had an alarm of that whole size: "by the energy counters, the pool has not kept to its target".

**Cause.** The corridor reaches back to the target before, and the first has none. So power was outside it on its way up, and even in the seconds before anything was asked.

**Fix.** Until the first target's deadline, the corridor reaches to zero.

**Cost.** None.

**Test.** `TinyPoolAlarmsTest.theTimeBeforeAPoolsFirstTargetRaisesNone`.
